# A second reading of the Android app

Nothing here can run the app on Android. So a model that wrote none of it read the manifest, the resources and every line of the Java, for Android 10 to 16 at target 35.
The findings are model-labelled. The fixes are that model's too, and have had no second reading.

Android 10's framework source was at hand, without its system services. Those services, later versions and Chromium were read in excerpts of public copies, whose exact version was often unknown.
So no rule was checked in all seven versions.

## Found and fixed

No certain crash was found in the service or the activities. Each row has a test. Those of the first four fail on the earlier Java.

| fault | evidence |
| --- | --- |
| An SOS pressed while the node was dead stayed unsent if the phone was then locked. Only the activity in front got the new token. | Ran in Chromium: the old page never sends it, and a new page sends it once. |
| In front, WebView would first ask whether to leave that page. "Stay on this Page" stranded the SOS. | The page's `beforeunload`, and Chromium's `handleJsBeforeUnload`. Android 10's Javadoc wrongly says that the default is to leave. |
| On a full phone the self-check takes the page's place, and there its buttons for Settings, the report and turning off did nothing. | The app's own code. |
| A failed load left an error in the page's place until the node or the activity ended. | `WebViewClient`. |
| Go 1.26.0 to 1.26.2 build a 32-bit node that Android 10 kills as it starts. `go.mod` allows them, so the build now refuses them. | The runtimes of 1.26.0 and 1.26.8; golang/go#77621; chenxiaolong/RSAF#280 for the first good release. |
| Some Xiaomi and Oppo phones refuse Bluetooth connections on Android 12 without the old permissions, which the manifest ended at 11. | Reports only: pretix/pretixprint-android#78, chipweinberger/flutter_blue_plus#1144. |
| `-id county` gave a signed APK that no phone installs. | Ran; `PackageParser` wants a dot. |
| A precaution: `ACCESS_WIFI_STATE`. Android 10's `WifiManager` calls `getVerboseLoggingLevel` as it is made. | Two makers' services, seemingly older than 10, demand the permission there. Android 10's own was not found. |

## Checked and left

| matter | source |
| --- | --- |
| The multicast permission is enough for `connectedDevice`, which may start at boot | `ForegroundServiceTypePolicy`, `ActivityManagerConstants`, the guide to background starts |
| `startForeground` ends the deadline. On 11, opening the app gives a running service the use of location | `ActiveServices`; the second in a quotation |
| The system reaches a receiver that is not exported. Boot is announced only after the first unlock | 10's `ActivityManager` and `Intent` |
| Doze does not ration the alarms of an app with the battery exemption, and keeps a foreground service's wake lock | `AlarmManagerService`; a quotation of `PowerManagerService` |
| A running app keeps its permissions though nobody opens it for months | The permission controller's policy for hibernation |
| 20 notifications are within the lowest limit, 25. The limit on child processes is 32 | `NotificationManagerService`, `ActivityManagerConstants` |
| Releasing a wake lock that is not held is safe | 10's `PowerManager` |
| `fitsSystemWindows` with `adjustResize` covers bars, cutout and keyboard | `InsetsState` |
| Renderer death, `recreate` while stopped, `requestPermissions`, the rule for clear text, the folder with no backup | 10's `WebViewClient`, `ActivityThread`, `Activity`, `XmlConfigSource`, `Context` |
| The advert's parameters, the callbacks' thread, L2CAP's reads, writes and close | 10's `android.bluetooth` |
| Passed descriptors, and binding an unconnected socket | 10's `LocalSocketImpl` and `Network` |
| `destroyForcibly` sends only SIGTERM. The node does not catch that, and a test now says so | libcore's `UNIXProcess`. The older test of a stopped process relies on the JVM's SIGKILL |
| The ids of the manifest's attributes and of the theme | 10's `api/current.txt`; a later list for `usesPermissionFlags` |
| The dex is version 038, with no `invoke-custom`. The arm64 node has no TLS segment | `dexdump`, `readelf` |

The page has no links out, and offers its one download only where a service worker fails.

## Not verified

From memory only: the flags of `PendingIntent`, the channels' rules, that 127.0.0.1 is secure for WebView's geolocation, that `onBackPressed` works on 16, and the signatures of the dex's calls.

Unknown: whether ART's verifier takes dx's code, whether Bionic and SELinux start either node, whether a WebView that has long been hidden runs a new page, and how hotspots are listed on 16.

## Fixed later

A position or an unsaved SOS waited while the page was not shown, and only Settings could turn off a node that died at each start. See [a page off the screen](android-courier.md).

## Ran

- [The county's steps](../../docs/county/android.md#what-a-county-must-do) 1 to 3, in a fresh clone, with the packages and tools already fetched. The APK had the desk's key and the county's id.
- Four nodes under the app's Java on the fake Bluetooth took 120 calls, through 10 kills and 5 spells with Bluetooth off. Each then held exactly those 120, within 4 s, and 4 of 4 answers were notified.
  That was one run, with amd64 nodes and no sleep, and is not among the tests.
