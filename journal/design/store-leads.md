# Leads in the store that were no bugs

Model testers reported these as leads. Each was reproduced on the fake disk, but for the last.

| lead | what was seen | why it is none |
| --- | --- | --- |
| A folder of 1.3 MB wedged in stories of restores | With the tests' tuning, 98 of 120 stories of up to 9,000 messages ended in lasting refusals. With the real tuning, none of the same 120 did. | That tuning has checkpoints from 1 MiB, and their room of 700 KB took over half of the limit. A real folder has them only above 32 MiB. |
| Two snapshots of hard links used up a disk | On 130 MB, four snapshots with 33,000 messages after each left 54, 36, 18 and 6 MB free. Nothing was refused, and the node went back to its limit once they were removed. | Each snapshot keeps what the node then had, and the node needs room for new messages, up to 32 MB. Enough of them fill any disk. |
| `own0` and `own1` grow with each power cut | After 30 cuts that each tore half of what was not synced, they had 308 KB for 134 KB of messages. With cuts that lost all of that or none, they had 134 KB. | A torn copy is made again, and its remains stay. The waste is a multiple of what the kernel had not written yet, and counts towards the files' bound. |
| A resume during a thinning repeats messages, or miscounts `given_up` | In 60 stories with resumes at random steps of a round, and steps between the parts of each list, nothing was repeated and every count was exact. `TestResumeDuringAThinningRepeatsNothingAndCountsWhatIsMissed` keeps some. | A resume waits while a message is neither held nor given up. Each resume counts afresh, so the sum over several is too high. |
| The packaged service may not write what it needs | The unit and the code were read, and the service was not run. A node writes in its data folder and in the temporary folder, and the unit allows both. The other commands run outside it. | A socket or a data folder elsewhere needs `ReadWritePaths`, which the manual now says. |

## Not reproduced

A newcomer once had 428 of 12,368 messages 45 s after its neighbour's reads worked again. With the same script of dead sectors, flaky reads and restarts, twelve of twelve newcomers had every message by then:
six before [flaky reads were tried again](../bugs/flaky-reads-written-off.md), and six after. The cause of that one run is not known.
