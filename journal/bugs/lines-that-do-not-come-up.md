# Lines that did not come up

**Found by** a tester, a model, on real nodes in network namespaces. Each was tried again there after its fix, except the two of addresses.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| No link through a satellite terminal that answers TCP itself | The probe's wait went by the time to connect, which was nil | After a dial with no answer, that host gets the longest wait. It links in 14 s. | `TestDialOutwaitsAPathWhoseLengthIsHidden` |
| No link at 5.4 kbit/s | The probe, with its repeats, outlasted the dial | A host that was slow to connect and then missed a probe gets none, and fewer beacons and keepalives. It links in 22 s. | `TestThinPathIsLinkedOverWithNoProbe` |
| A silent first name server hid the peer | The node gave up just as the system turned to the second | It waits 35 s. | None: it is one constant. |
| A router's false answers replaced the peer | Any answer was taken as good | The address that last answered stays beside the new ones. | `TestFalseAnswerDoesNotReplaceTheAddressThatAnswered` |
| A restart with no name server lost the peer | That address was only in memory | It is in the file `radio.peers`. | `TestAddressThatAnsweredOutlastsARestart` |
| No new link once a switch stopped passing multicast | Beacons went directly only to named peers | A radio that hears no group asks where its last links were. | `TestLaptopFindsItsNeighbourAgainAfterMulticastHasStopped` |
| No setting took both IPv4 and public IPv6 | A host opened one version, and no host shut public addresses out | `[::]` opens both, and a named peer is always let in. | `TestPublicIPv6IsAdmittedOnlyIfAskedFor` |
| An idle path of 400 kbit/s carried 2,800 bytes a second | Up to 40 trains of padding, every 10 minutes | Trains end once they agree with [the path's survey](../design/paths.md). It carried 281 and 344, and 1,156 in a first run on a starved machine. | `TestIdleLineCarriesLittle` |
| No link at 2 kbit/s | Beacons and both ends' repeated SYNs filled the line | [A pair of beacons](../design/thin-lines.md#dials-at-2-kbits) shows the path before any dial. | `TestPairOfBeaconsShowsAThinPath` |
