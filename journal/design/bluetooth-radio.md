# The Bluetooth radio: which part of Linux to use, and how to test it with no hardware

## Which interface

These were weighed on paper, against the kernel's source.

| option | why not, or why |
| --- | --- |
| `bluetoothd`, over D-Bus | Needs no privilege, but cannot turn privacy on, so the adapter's own address would be on the air. It also needs a daemon and a bus in every test. |
| Raw HCI, with our own L2CAP | Full control, but it takes the adapter from everyone else, and rewrites what the kernel has. |
| The management socket, and L2CAP sockets | Chosen. It needs `CAP_NET_ADMIN`, and a power cycle to set privacy. |

Scans use discovery, not an advert monitor. A monitor is passive and cheaper, but it outlives a killed
process, and controllers that filter in firmware report differently, which no emulator here can show.

The beacon is in one legacy advert, so that no scan response or Bluetooth 5 is needed. Pairing is not used:
it would prove nothing between strangers. The handshake and records are the lan radio's, moved to
`radio/internal/streams`, so this driver is only adverts, scans and sockets.

## What the real stack taught

Thirteen of the conformance test's 14 checks passed at the first run. Each of these
then came from a failing test, and none could have come from a mock.

| seen | cause | remedy |
| --- | --- | --- |
| Crossed dials both failed | Each kernel stops advertising while it connects. | Try again at a random time. |
| One of two crossed dials hung | With one address for both roles, the incoming connection cancels the outgoing one's scan, and leaves it waiting. | Give a try 3 s, not the kernel's 40. |
| In 1 of 17 runs, neither side could ever dial again | Linux 6.1 takes a failed Connection Complete for a success of its command, and keeps the connection under way for good. It makes one at a time, and only power-off clears it. | Wait up to 200 ms before the first try: 80 of 80 runs then passed. Restart an adapter that is stuck and has no links. |
| After a controller had hung for seconds, scans failed for good, and so did power-off | The kernel and the controller disagreed on whether a scan was on. Its error reads as "busy", as does another program's scan. | Excuse "busy" for only 15 s after a scan event. Force the device down if it will not go. |
| A command failed with `ENOMEM` | Unread events had filled the socket, as they would for a paused node. | Read them, and ask again. |
| Refusals read as "unexpected EOF" | The kernel answers them, but takes no bytes of the write. | Read the answer anyway. |

My wrong guess was that the first row explained every crossed failure. A trace from `btmon` showed the third.

## Real adapters

Three faults were suspected from reading. Each was confirmed in the source of Linux 6.1.197 or BlueZ 5.66, and then made to
happen in the test machine.

**A node that has been called cannot call.** `check_pending_le_conn` drops the attempt unless the driver has set
`HCI_QUIRK_VALID_LE_STATES`. The emulator's driver sets it. `hci_bcm`, `btbcm` and the plain serial driver do not, and Linux 6.11
turned the default round. On the serial driver, a dial took its whole 10 s, and none ever worked. The kernel lists its
"simultaneous roles" feature only with that flag, which is how the radio knows.

| option | what came of it |
| --- | --- |
| Send the controller the command ourselves | It needs `CAP_NET_RAW`, and goes behind the kernel's back on just the controllers that it distrusts. Not built. |
| Ask in the advert to be called back | The advert has no byte free, and it is no help between two such nodes. Not built. |
| Only fail at once | The peer's own dial is then not turned away as a crossing. But two meshes whose nearest nodes have both been called never join. |
| Also hang up on the callers when the node keeps asking | A node always wants a third link. In a room of four, a star that had carried every message in 0.1 s broke up for over a minute. The crossed dials below had a part in that. |
| Hang up only for a peer whose beacon names another root | Chosen. Four real nodes, of which the first is then killed, passed 18 of 18 runs. |

**A link drops after 420 ms of silence.** That is the kernel's `le_supv_timeout`. Loading parameters for each peer would clear
those that `bluetoothd` has loaded for paired devices, and peers' addresses change. So the radio raises the adapter's default to
5 s, and puts it back. A trace shows the value in the controller's command.

**A scan each second starves the desktop's.** `bluetoothd` stops a scan that is in its way, waits 5 s, and drops that timer at
any other scan. Beside the radio, `bluetoothctl` scanned for 0 to 10 s of a minute, in eight tries. With a pause of 7 s after a
scan is cut or another's ends, it got 38 to 41 s, which is all that its own rhythm takes. A regular pause would need no signs, but
would make every node deaf for a good part of the time, most of them with no desktop at all.

**Crossed dials were safe only by luck.** With those changes the conformance test's crossed dials failed in 20 of 160 runs, against 6 of
310 before. Switching each change off did not find one to blame, and a head start for one of the two still left 13 of 150. A trace
showed why. A dial that begins during our own scan waits for the next one, since no address is reported twice, so both were
waiting when a round began, and both then fired at once. With the head start, and a dial that ends the scan: 0 of 150.

In those crowded runs an adapter was also found off just after a restart that had reported success. The cause was not traced. For
15 s after its own restart, the radio now switches it on again.

## Two radios

The node already knows a peer by the id in its beacon, so `radio/multi` only renames links and merges scans.
Left at that, a pair on both radios would often link over the one that is a hundred times slower: an advert is on
the air at once, and the first LAN beacon a second later. So a slower radio's new address waits two scans, and is
hidden while a faster one is heard and has not failed. Moving a working link to a faster radio was not built.

## The test machine

QEMU runs with `-icount shift=0,sleep=off`: the guest's clock counts instructions and skips idle time. A busy host
cannot make it miss a deadline, and 820 s of the guest's time took 40 s, with the build. So a test can wait for a real
change of address. Rates measured there mean nothing, since `btvirt` has no airtime.

## With the lan radio

| | |
| --- | --- |
| Cap | `--max-links` counts the links of both radios. |
| Pairs | Two nodes hold one link, however many radios hear each other. |
| Choice | A node that both radios hear is dialled on the LAN. After two failed dials in a row, the other radio gets a turn. |
| Change | A link stays on the radio where it began. If it breaks, the next dial chooses afresh. |

## How it behaves

| | |
| --- | --- |
| Adverts | Every 100 to 150 ms. A new beacon is on the air within a second. |
| Scans | 600 ms at a time, with gaps of 200 to 400 ms. Filters apply in software. A dial ends the scan under way. On a battery there is one every 4 s, once links have not changed for 15 s. |
| The desktop's scans | They come first: when one is asked for or has ended, the radio makes none for 7 s. An adapter with only Low Energy gives no sign of the asking, so there it pauses once a minute. |
| Dials | Up to three tries of 3 s, within 10 s. The node with the greater beacon waits 300 ms, so that two do not cross. |
| Rate | The node's first guess is 0.1 Mbit/s. |
| Links | Keys, keepalives and limits are [the lan radio's](../../docs/engineer/wire.md#the-lan-radio), but a beacon has at most 24 bytes. |

A controller may allow fewer connections than `--max-links`, and dials past that fail. An address proves nothing, so
whoever answers at it may hold any key.

### Adapters that cannot call once they are called

Before Linux 6.11, the kernel lets an adapter make a connection while it holds one that another device made only if the
driver vouches for that. A Raspberry Pi's does not, nor do those of many USB sticks. On such an adapter:

- Dials fail at once while it is called, and the log says so. It can still be called by any number.
- If the node keeps asking for a peer of another mesh for 5 to 10 s, the radio hangs up on its callers, makes that call, and
  leaves the node to call them back. It does so at most once in 15 s, and never for a second way within one mesh.
- It hangs up on nothing but nodes. So while another device has called it, it can only be called.

## Tests

```sh
sudo apt-get install --no-install-recommends qemu-system-x86 linux-image-amd64 bluez-test-tools dbus-daemon busybox-static
go test -tags full ./radio/ble
```

The tests boot Debian's kernel in QEMU, with no network device, and make controllers with `btvirt`. They cover Bluetooth 4 and 5,
adapters that fail, a Raspberry Pi's limit, an adapter shared with `bluetoothd`, and real nodes that carry an SOS between Bluetooth and a LAN.
They take about five minutes of CPU.

`btvirt` has no range or airtime, and fails a connection at once if its peer's advert is off for a moment. So range, rate and
power are unmeasured, and no test has a crowd that starts together.
