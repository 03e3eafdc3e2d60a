# A block that `--language` had left out kept a cancelled order standing

**Found by** a model that read [an earlier fix](cap-block-with-no-area.md), with which it came. Only the Spanish had a block with no area. With `--language en` the English order outlived the Cancel for all its areas, with exit code 1.

**Cause.** The notice was marked as having such a block before other languages were left out.

**Fix.** Only blocks that the notice keeps count.

**Test.** `TestABlockWithNoAreaThatIsLeftOutKeepsNoOrderStanding`. **Cost.** None. A notice that `a28b1ab` marked so keeps its mark.

**It came back** with the new design of notices, in a milder form: the order stood beside the Cancel's words, and the desk was asked. Places were taken before languages were left out, so that desks with different languages would agree. The test above had gone.

**Second fix.** An order's record leaves out a block that has no area and whose words its notice lacks. Reading it again in another language corrects both the words and the record.

**Test.** `TestABlockWithNoAreaKeepsAnOrderStandingOnlyIfItsLanguageIsKept`.

**Cost.** If two desks that are cut off use different languages, against the manual, the Cancel at one also ends the other's notice with such a block. They share a topic, so either's words could already replace the other's. To give such blocks a notice of their own would avoid that, but would renumber the notices of earlier releases. An order that was relayed before this fix stays in doubt, unless it is read again.
