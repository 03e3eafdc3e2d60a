# A sentence that began with C closed the chosen call

**Found by** a model tester. With a call chosen and no field in focus, "Can you hear me?" and Enter was the key C, the reason "an you hear me?", and the close.

**Fix.** Enter sends nothing where the key and the words could be one sentence: after a capital, or before a small letter, a space or an apostrophe. The dialog says so, and Ctrl+Enter or its button sends. A clerk's "cNo answer" goes as before.

**Not chosen.** Ctrl+Enter for every close costs each one a key. A limit on the time between the key and the words misses a slow typist, who is the one that looks at the keys.

**Test.** `TestASentenceThatIsTypedIntoNoFieldSendsNothing`.
