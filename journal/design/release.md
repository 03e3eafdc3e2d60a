# Building and checking a release

The only way to install was `go install` in a clone, which no county's IT lead would do on twenty laptops.

## The tool

GoReleaser makes the archives, the checksums and, through nFPM, the Debian packages from one file. `dpkg-buildpackage` would cover only one of those.
Its newest release needs a newer Go than the project's, and as a `tool` in `go.mod` it would bring hundreds of modules to every user of the library. So a script installs a pinned one.
Compiling 2.11.2 took 7 minutes of CPU, and conda-forge's build of it 2 s, so the script prefers that where `micromamba` is present.

The version is not set with `-ldflags`. Go already stamps the commit, so a build by hand names it too.

## The check

| option | what it shows |
| --- | --- |
| Unpack the package and run its `ExecStart` | Nothing of the unit's limits or the package's scripts, which are all that is new. |
| Install it on the build machine | It changes that machine, and containers have no systemd. |
| **A new Debian in QEMU** | All of it, with no network and no effect on the host. |

It takes 2 min 49 s on two busy cores with an empty build cache: 57 s to build, and 78 s in the guest under software emulation. It builds one target, since all seven take
10 minutes of CPU.

## The service

- It does not wait for `network-online.target`, and has no limit on restarts. A flood is when the network does not come.
- An upgrade restarts it after the new files are in place, so it is down only for a start.
- A purge leaves the data folder, against Debian's custom. It may hold the only copy of a saved message, and a desk's key.
- `--https` is off until it is set. A port that was taken would otherwise keep the node from starting.
- Bluetooth's `CAP_NET_ADMIN` is left to an override, since it would let every node reconfigure the machine's network.

## Calls in /metrics

A cold list of 800,000 calls takes 40 s to read, and Prometheus gives up after 10. Each scrape reads for 2 s and the next goes on. Until the list is whole the counts are absent, because a zero would silence an alarm.
