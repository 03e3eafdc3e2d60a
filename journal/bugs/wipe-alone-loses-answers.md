# After a wipe with no link, OK lost her call's answers

**Found by** a model tester. The call and a crew's answer came back from the mesh, and her page showed neither.

**Cause.** Acknowledging that the call was gone stopped watching it, unless the node still had its key.

**Fix.** Her open call stays watched. The page remembers under which key she was told.

**Test.** `TestCallThatComesBackAfterAWipeBringsItsAnswers`. **Cost.** None.
