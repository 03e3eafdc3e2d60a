# A help point's second try made her name public

**Found by** a model, in the outside check. A sync failed between a call and its sealed part, the form said "Try again", and she did. Every node then showed `Name: …` among her words.

**Cause.** A form from before her call adds news to that call, and wrote her name into the news. Words with no position are public. A second tab with a corrected name did the same, with no fault.

**Fix.** The name goes as the update's private details, which are sealed as a name is.

**Test.** `TestANameThatAFormAddsToHerCallIsSealed`. **Cost.** Such an update takes a second message. After that failed sync her call still says that a sealed part is missing, though the update has the name.
