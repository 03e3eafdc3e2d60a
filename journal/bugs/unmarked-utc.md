# The end of an order was printed with no zone

**Found by** a model tester.

**How it showed.** With a POSIX rule in `TZ`, an order that ends at 18:00 stood "until 23:00".

**Cause.** Go takes such a rule for UTC.

**Fix.** An end always has its zone. Other times have it when the zone is not the one that `TZ` asks for.

**Test.** `TestTheEndOfANoticeHasItsZone`.

**Cost.** None.
