// Shows the node's report, or its log. A browser prints a page's address, so that cannot hold the token which a reload needs.

import { credentials } from "../node.js";
import { draft } from "../storage.js";

const [isLog, since] = [location.pathname.endsWith("/log.html"), draft("log-since")];

// The pages' policy lets no string become markup, so the browser parses the answer as it comes.
const request = Object.assign(new XMLHttpRequest(), { responseType: "document" });
request.open("GET", isLog ? `/v1/log?${new URLSearchParams(since ? { since } : {})}` : "/v1/report");
for (const [name, value] of Object.entries(credentials())) request.setRequestHeader(name, value);
request.addEventListener("loadend", () => {
  const { status, responseXML: report } = request;
  history.replaceState(null, "", location.pathname);
  if (status === 200 && report) document.documentElement.replaceWith(report.documentElement);
  else if (status === 401 || status === 403) document.body.textContent = "The report is only for the desk. Open it from the desk's screen.";
  else document.body.textContent = `There is no report: this desk's node ${status ? `answered with error ${status}` : "did not answer"}. Reload to try again.`;
});
request.send();
