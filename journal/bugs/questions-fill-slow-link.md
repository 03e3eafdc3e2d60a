# Questions that nobody could answer filled another phone's slow link

**Found by** a model tester, as a regression of passing questions on through full phones. A boat with 10,000 old status messages has a fast link to a full relay, which has one of 200 kbit/s to a full phone.
No phone keeps the messages. The idle slow link carried 55 to 65 kbit/s, against 12 to 13 before. Live status was not late. `docs/engineer/wire.md` allows such rounds about a hundredth of the radio.

**Cause.** The origin paces its rounds by its own link. The relay passed each question on as it came, unless the onward link was choked.

**Fix.** Each link has its own list of questions that wait (`node/inquiring.go`). They take a hundredth of it, and one that is answered is not charged. New ones go first, SOS and the latest ahead, and repeats go in turn.

| option, on paper | why not |
| --- | --- |
| Drop questions beyond a budget | Rounds repeat in the same order, so the same keys could be dropped each time, and never show as passed. |
| Pace only repeats | A relay remembers 16,384 questions. With more, each is new every time. |
| One line for each link | A live SOS would wait six minutes behind 10,000 vain questions. |

**Tests.** `TestVainQuestionsThatArePassedOnTakeAHundredthOfASlowLink`, where they took 18%, `TestQuestionsThatAreAnsweredAreNotHeldToThatShare` and `TestVainQuestionsHoldUpNoNewOneAndShutOutNoRepeat`.

**Cost.** Behind a full relay, a message can show as passed later if many that no phone keeps are asked about first: 28 of those a second cross a link of 200 kbit/s. 16 bytes a link for each question that waits.
