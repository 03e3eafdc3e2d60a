// Looks through the camera for another node's code. The node reads each frame, since most browsers cannot.

import { requestScan } from "./node.js";

const frameSide = 960;
const pauseMs = 150;

/**
 * It fails if there is no camera, or the browser does not allow it.
 * @param {HTMLVideoElement} video shows what the camera sees
 * @param {() => boolean} wanted
 * @returns {Promise<string | undefined>} a code, unless it is no longer wanted
 */
export async function scan(video, wanted) {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment" } });
  try {
    video.srcObject = stream;
    await video.play();
    while (wanted()) {
      const scale = Math.min(1, frameSide / Math.max(video.videoWidth, video.videoHeight));
      const canvas = Object.assign(document.createElement("canvas"), { width: video.videoWidth * scale, height: video.videoHeight * scale });
      canvas.getContext("2d")?.drawImage(video, 0, 0, canvas.width, canvas.height);
      /** @type {Blob | null} */
      const frame = await new Promise((done) => canvas.toBlob(done, "image/jpeg"));
      const code = frame && (await requestScan(frame)).value?.code;
      if (code && wanted()) return code;
      await new Promise((wake) => setTimeout(wake, pauseMs));
    }
    return undefined;
  } finally {
    for (const track of stream.getTracks()) track.stop();
    video.srcObject = null;
  }
}
