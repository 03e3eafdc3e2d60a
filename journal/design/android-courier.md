# A page off the screen

An SOS that no node has saved is only in the page's storage, so it waited while the app was closed. Chromium gives a hidden page no position, so that waited while the phone was locked.
Nothing here can run Android, so the aim was to lean on as little of it as possible.

## Options

| option | verdict |
| --- | --- |
| Copy the outbox to Java or Go, and send from there | Not built. The page decides which call an update goes to, and when a refused one becomes a new call. Those rules would exist twice. |
| Keep the activity's WebView after the activity | Not built. A view that has once been in a window is hidden when it is in none, and it does not outlast a restart. |
| Get the position in Java | Not built. The hidden page would still have to send it, and Chrome on Android is reported to freeze a hidden page after 5 minutes (home-assistant/frontend#6257). |
| The service runs the page as a second tab, in no window | Chosen. Tabs already share the outbox and its idempotency keys, and a new tab already looks for a position that is owed. |

It rests on `BrowserViewRenderer::IsClientVisible`: a WebView that has never been attached counts as visible, so as to allow work in the background. That was read in public copies of unknown versions.

The page tells the app whether anything is unsent, and the app keeps that word on disk. The second tab lives only while that is so, a node is serving, and the page is not in front.
The phone is kept awake for 15 s at each load. A position that comes later may wait for the next alarm, which is due every 22 s.
A page that keeps failing is loaded ever less often, down to once in six minutes.
The second tab settles a position only by sending it. If it finds none, or one that may not replace what she wrote, the position stays owed by her own page.

From Android 12 the service starts as before, and only then asks for the type `location`, so a refusal cannot stop the node.

## A trap

The build's stubs of Android's API dropped every annotation, `@Retention` too. The bridge would have compiled, and passed on the fake, while WebView saw no method.
`TestTheAPKIsOneThatAndroidTakes` now reads the annotation's visibility in the dex.

## Turning it off

With no node, the self-check's screen has a button of Android's own. It is not on the page's screen, where it would appear under the finger of someone who is calling for help.

## What is left

- The Java ran on the fake, and the two tabs in desktop Chromium. They have not run together. `NodeService` is only compiled. A refused type leaves the service in the foreground, by `ActiveServices.java` in GrapheneOS's copy of Android 15.
- After a restart, Android gives no position until the app has been opened. The SOS goes, and the position waits until then: `TestKnownBugTheServiceMayNotLocateAfterAReboot`. Android's guide to starting a foreground service from the background refuses one the use of a permission that is given only "while in use". The way round is to ask every owner for location at all times, which was not built.
- The second tab has no time limit. While the node refuses a message, it polls each second that the phone is awake. It holds no wake lock for that.
- In a browser, a position still waits while the page is hidden: `TestKnownBugPositionWaitsWhileThePageIsHidden`. No page can change that.
