# The Android app

## The problem

The mission is phones, and there was nothing to install. No emulator, SDK or NDK was to be had, so no line that calls Android could ever be run.
The design follows from that: put as little as possible where tests cannot reach.

## Where to cut between Java and Go

| option | verdict |
| --- | --- |
| Package `mobile`, in the app's process | Needs the NDK. A panic would also end the app, with nobody left to say so. |
| `floodlight node` as a child, as in the first trial | 15.5 MB. Notifications, permissions and sharing would all be decided in Java. |
| **A program of its own as a child, which gives Java orders** | 13.8 MB. Java reports facts, and Go judges them. |

Java keeps one policy, the restart of a dead or stuck node, and that runs in the tests. Bluetooth is cut at bytes, below the handshake, so a phone and a laptop share
`streams` and `advert`. The self-check is HTML from Go with no script, so it works in a WebView that is too old for the page.

## Bluetooth

- The trial restarted its advert for each new beacon. On Android a new advert has a new address, and a beacon changes with each heartbeat. Dials would go to dead addresses, and `multi`,
  which holds a new address back for two scans, might never show one. An `AdvertisingSet` is changed in place instead. This came from reading; the fake now has the fault.
- The rate test has its own channel and a window of 8 KB, and counts receipts. On fake air of 100 kbit/s with 120 KB of hidden queue it reads 99,996 bit/s. Timing the writes would
  measure that queue. The node's own figure was no use, as it is only the first guess until traffic proves it.
- `multi` states its fastest radio's rate, 50 Mbit/s, which is 500 times too high for most phones. The app states Bluetooth's for both. On loopback, a catch-up of 5,000 messages then took
  1.4 and 2.3 s, against 1.5 and 2.1 s, each with a second or two of discovery. The gain on Bluetooth was not measured.

## The wake lock

The lock is held while the node says that it is not dozing, for 15 s around a dial, for 30 s in each two minutes while another mesh is heard, and for 0.2 s after a frame or an advert.
These are the shares of time for which it was held, sampled ten times a second in minutes 2 to 4, with the arm64 node under QEMU on the fake. The first minute is 52 to 64%.

| | 1 phone | 2 | 6 |
| --- | --- | --- | --- |
| The trial, by its design | 100% | 100% | 100% |
| With a scan that listens all the time | 0% | 81-82% | 81-83% |
| With the low-power scan that the radio asks for | 0% | 16% | 14-15% |

So the scan's windows are nearly all of it. The second row was an accident: the first fake ignored the mode. The service's alarm adds 1 s in each 22 to 39, which these leave out.
Android can batch results in the controller, which might remove most of the rest. That differs by maker, and could not be tried.

Exact alarms need a permission that Android 14 denies by default, so the alarm is inexact. Its 22 s, with Android's three quarters added, stay within the 40 s after which a root counts as stale.

## Notifications

Notifying of each message as it arrives is simplest, and wrong: a catch-up brings the latest first, so "on my way" could be the last thing shown after its helper had turned back.
Each notification is made from the folded call or notice, and sounds when a digest of that changes.

## The port and the token

The page's storage belongs to its port, so the port lasts. If another app has it, the node takes another and says so, since an SOS matters more than old drafts.
A lasting token was rejected: while the node is dead the page goes on sending it, to whoever has the port.

## The build

Debian has no `android.jar` past API 23. The trial wrote class files for API 29 and 33 from Android's lists of signatures. Turning API 29's list into Java source keeps generics, so
`-Xlint:all -Werror` works, and it saves 75 MB of downloads. Later permissions are only strings, which Go supplies, so the Java needs nothing newer.
A wrong guess: that javac does not check sources which it only reads. It checks every superclass, so the stubs need bodies and a way to their superclasses' constructors.

Sharing by Android's share sheet would be easier for residents than a hotspot, but needs a content provider that nothing here could run. It was left out.

## What the checks found

- `apksigner` does not align an APK, as had been assumed. Android 11 would have refused to install it. `zipalign -c` showed that.
- `os.Root.Chmod` makes the call `fchmodat2`, for which Android kills an app. One file with a loose mode would have stopped a node for good. No ordinary run makes the call:
  it was found by listing the wrappers that are linked in. So the trace under QEMU is a floor, and not a proof.

## The study's twelve mismatches

| | now |
| --- | --- |
| 1. Bluetooth's rate | Both Bluetooth radios first guess 0.1 Mbit/s. |
| 2. Dials leave by mobile data | `lan.Network.Bind`. The app passes each socket to Java, and `mobile` has `Binder`. |
| 3. A processor that never sleeps | Links rest, the clock counts sleep, and `Config.Dozing` drives the lock. |
| 4. Beacons of 24 bytes | A phone's have 21, with a test. |
| 5. `mobile` cannot link to `ble` | `mobile.Bluetooth`. |
| 6. No interfaces for a child process | Java lists them. The app serves no shelter's sheets. |
| 7. Storage by port, and alerts | Above. |
| 8. 3 s for a connection | A phone allows 12 s. Linux keeps three tries of 3 s, each 12 of a phone's adverts. |
| 9. Other subnets need Linux 5.7 | A warning, once. Link-local IPv6 needs nothing. |
| 10. The temporary folder | Set by the app's node, and by `mobile`. |
| 11. No DNS or local time | The app names no peers, and its Go shows no time of day. |
| 12. `ble` cannot run; link keys follow the mount namespace | `radio/phone`. A new link key costs only a new address, so that stays. |

## How it works

Java reports facts and obeys orders. It runs `android/node` as a child process, and starts it again if it dies or is stuck for five alarms. Packages `android/internal/app` and `radio/phone` list the orders, and make the decisions.

The page is on a lasting loopback port, with a new token at each start. Each wake lock has an end, and an alarm wakes the phone every 22 to 39 s. On the fake Android, an idle phone held its lock 14 to 16% of the time among neighbours, and not at all alone. Alarms add about 4%.

## What is tested

`android/check` takes about a minute once Go's cache is warm.

| part | how |
| --- | --- |
| The APK | Signature, alignment, manifest and dex are verified. The Java compiles against Android 10's API alone. |
| Bluetooth | The app's Java passes [the conformance test](../../docs/developer/radio-drivers.md#the-conformance-test) on a JVM, against a fake with Android's known faults. The fake is a model's reading of Android's source. |
| The main activity | On the same fake, it follows a restarted node, tries a failed load again, and opens Settings. |
| Both nodes | Under QEMU they carry an SOS, an answer and a notice through a full disk, a kill and a hang. Each system call that they make there must be one that Android 10 allows. |
| **Never run** | Installation. Android's runtime, loader and SELinux. The service, alarms, notifications, permission dialogs, WebView and the activities' real life cycle, which a second model has [only read](android-reading.md). Any real Bluetooth or Wi-Fi, and so any link between a phone and a laptop. Sleep, battery life, and makers' task killers. |
