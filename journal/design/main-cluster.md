# What the report leads with

## The problem

Model-labelled trials of the report, as a planner would read it, found true sentences that gave a wrong answer.
`--phones 1000 --length 12 --rate 10` splits in two, and was headed "128 of 128 SOS reached everyone within reach": an SOS that
never leaves its hamlet passes that test. Two hamlets 200 m apart each named the other, though one was 802 m from the town.

## When has an SOS reached the main cluster?

| option | why not |
| --- | --- |
| Some phone in it has the SOS | A dead link looks alive for 5 s, so a sender that has just been cut off still counts. That is the very case to find. |
| All of it has | One straggler decides, as one already set `tidewater`'s only time at the top, of 57 s. |
| Over half of it has at the run's end | A crowd that joins in the last seconds would undo every arrival. |
| **Over half of it has at some look** | Chosen. Only this one was built. |

That valley now reads "3 of 128 SOS never reached the main cluster; 13 more missed 1 to 443 phones", with a gap of 130 m. The same
time of arrival says which SOS waited in a stretch, so those sent before it began need no rule of their own. It took 0.25 s of CPU
for 678 SOS and 3,000 phones, and grows with their product.

## Wrong guesses

- The gap was first worded "out of range" whenever the main cluster was. A phone that takes turns on a long link then showed a gap of
  4 km, because its hub was out of the main cluster at that instant. Such a row now says first that another cluster is in range.
- The old test of a farm expected the gap to a hamlet at 90 s, when the hamlet was itself cut off.

`gap_m` keeps its meaning, for programs that read it. The gap is a straight line: a way through other cut-off places may need fewer relays.
