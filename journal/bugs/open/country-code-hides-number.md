# A country code hides a number

**Status.** Open: pages

**For users.** **Find someone** misses a telephone number that is given with +1, or with no area code. Give the whole name.

**Tests.** `TestKnownBugACountryCodeHidesANumberInACheckIn`.

**Notes.** A search of check-ins misses a telephone number in a name, if it adds a country's code or leaves out the area's. The search of calls allows for a country's code.
