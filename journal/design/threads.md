# Threads with stations and crews

## The problem

A model that tried `d15e774e` as a county sent "212 inside, need 40 cots and insulin" from a shelter. It showed neither at the desk nor in the shift's report, and the desk could address nobody outside a call.

## Options

| question | chosen | not taken, and why |
| --- | --- | --- |
| Is a thread a call? | No: a new act, about no call | Every earlier release would list it as an SOS, and every count, export and feed would need an exception. |
| Sealed to what? | A key for each sender in each thread, given to the readers' node keys in every line | The county's key: every crew has it. A second key for desks alone needs its own editions and rotation. One key for each line needs a message for each line when a spare is added. |
| Is the key sent once? | In every line, at 88 bytes a reader | A full disk that gave up the first line would make all later ones unreadable. |
| No key to seal to | Refused, and the writer may send it open | A call goes open by itself, since a rescue cannot wait. Here a person can choose. |
| Receipts | Two, each naming lines: the node's and a person's | "Up to here" would be false across a gap. In a station's report they would wait up to 2 minutes, and on a busy gateway for good. |
| Where is "read" kept? | In the mesh | In the browser, each desk and each new shift would be alerted again, and the sender never told. |
| When has a person read it? | At OK, at See, on opening the thread, and on answering | On being shown: a thread that is left open on an unattended laptop would swallow its alerts. |
| Whose is a crew's thread? | Its node's, or its own if it is a sheet's crew | One for each browser would split a shelter's thread at each change of shift. |
| Who is not enrolled | Is listed last and alerts with no sound. 50 are listed | Hiding them loses the insulin of a shelter that nobody enrolled. |
| On a gateway | Lines rank with calls, and receipts after them | The rule for a desk's other words would have put its chat and receipts ahead of calls. |

The index files each sender's part of a thread by itself, so no stranger can push a line out of the 200 that are looked at, and nothing is filed again when a grant or a trusted key changes. A list opens only unread lines.

## Cost

`go test ./rescue -run - -bench Threads -benchtime 5x`, once, on a 32-core VM at load 115. The desk has 150 threads of 100 sealed lines each, and a tenth have something unread.

| | |
| --- | --- |
| The list, which the desk's screen asks for each second | 109 ms |
| A thread's latest 50 lines | 10 ms |
| A log of 10,000 lines | 1.4 s, mostly to open them |

The list looks up the receipts of each sender's latest 200 lines, so it stops growing there. Keeping each thread's counts until its next word would spare nearly all of it, and has not been tried.

## Wrong guesses

| guess | what happened |
| --- | --- |
| A desk is only ever the desk's side | The spare's line to a crew of the main desk's sheet never got a receipt. A test of all the pairs found it. |
| "Not sealed" will do as a box's label | In a screenshot it read as the state of the thread. |

## Not built

A line has no urgency, and cannot go to all stations at once, which is what an order is for. Desks have no thread with each other.
