# "Someone else" did not send what its sheet showed

**Found by** a model tester, with `someone_else_drops_what_it_shows`. The sheet had a life in danger and 17 people, and the call had neither.

**Cause.** The preview was her whole form, and the call only what was new in it. **Fix.** Beside an open call, the sheet shows her position and what is new. If the second call would still differ, it gets a sheet of its own. The button now says "here", since it gives her position.

**Test.** `TestASecondPersonsCallIsSentAsItWasShown`. **Cost.** One more tap in that case.
