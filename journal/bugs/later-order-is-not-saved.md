# An order given again was not sent

**Found by** a model tester (`later_order_is_not_saved`). A cut-off spare had withdrawn it, and that withdrawal stood.

**Cause.** A request that matched the standing notice was taken for a retry, however much later.

**Fix.** It is a retry only within 5 minutes, as the manual said, or if it names an older edition.

**Test.** `TestAnOrderGivenAgainOutlastsAnEarlierWithdrawalElsewhere`.

**Cost.** Phones are alerted again when a desk repeats an order after 5 minutes.
