# An update hid another desk's withdrawal

**Found by** a model tester, with `update_revives_withdrawn_order`. The form came back with the old text, and Send put the order back in force.

**Cause.** The form that follows a conflict showed only the text. **Fix.** It says that the order was withdrawn, and why.

**Test.** `TestAnUpdateSaysThatItsOrderWasWithdrawnMeanwhile`. **Cost.** None.
