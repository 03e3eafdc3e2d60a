# The binding, against gobind's output and the platforms' rules

## What was found

| claim | evidence | remedy |
| --- | --- | --- |
| Frames reach Objective-C as Go's memory | `send:frame:` and `setBeacon:` got `dataWithBytesNoCopy` over a Go slice that nothing held afterwards. A driver that queues a frame, as the contract says, would read freed memory. Struct fields are copied. | They travel in a `Bytes`. |
| A failed send would not throw in Swift | `send`, `callForHelp`, `answer` and `resume` were declared `_Nonnull`, and return nil on failure. Swift throws only from a method whose result can be nil. | They return a `Text`. |
| Android needs 16 KB pages | gomobile passes no such flag, so the alignment is the NDK's default, which is 16 KB only from r28. | `build.sh` passes it. A `#cgo LDFLAGS` line would need no script, but Go's list of allowed flags lacks this one. |
| Apple needs a manifest for `statfs` | A build for Darwin imports `statfs`, and also `stat`, `fstat`, `lstat`, `fstatat` and `mach_absolute_time`, which are in two more of Apple's categories. | The manifest has all three, and a test compares it with the symbols. |

## One interface, or one for Apple

| option | why not, or why |
| --- | --- |
| `Bytes` and `Text` everywhere | Every Java app would break, and gain nothing. Each frame would also cost it a reference to free. |
| Keep each frame alive until it is reported as drained | It mends only the drivers that let go by then, and beacons have no such report. |
| Patch the generated header | A plain `gomobile bind` would still be wrong, and the frames are in code that is compiled by then. |
| An alias for `string`, in the hope of the `BOOL` form | gobind resolves aliases first. |
| The two types only under Apple's build tags | Chosen. Java is unchanged, and the Objective-C side had never been usable as it was. |

An alias served for results, but gobind writes a parameter's alias into its Go code unqualified. So the two methods that take
arrays are in a small interface that each side declares.

## The LAN radio on Android

From Android 11, an app may not list interfaces the way Go does, so discovery would join no group. Java's own list works. A
library that works round this in Go needs a linker flag that turns a safety check off. Instead the app says what it has, which
a test on the JVM can do in just the same way. A phone that joins a network after `open` is on it within 3 s.

## Which phone radios fit

| radio | fits? | why |
| --- | --- | --- |
| Android 10 and later, Bluetooth LE | Yes | Apps can use L2CAP channels with no pairing. `radio/phone/air.go` has Android's limits on scans and adverts. |
| iOS, Bluetooth LE | Only in the foreground | An app [can advertise](https://developer.apple.com/documentation/corebluetooth/cbperipheralmanager/1393252-startadvertising) only a name and service UUIDs, so peers would have to connect to read its beacon. In the background only iOS can read even those. |
| Android, Wi-Fi Aware | Not with one data interface | In the trials of [Knit](https://github.com/getknit/knit), Pixels 7 to 9 held one outgoing link or several incoming, and never both. No links could stand in a chain. |
| iOS, Wi-Fi Aware | No | Devices [must be paired first](https://developer.apple.com/videos/play/wwdc2025/228/). |
| Android, Nearby Connections | In shape | [`P2P_CLUSTER`](https://developers.google.com/nearby/connections/strategies) lets each phone call and be called by several. |
| The `lan` radio | Yes | [The app must help](../../docs/developer/mobile.md#wi-fi-and-hotspots) with discovery. |
