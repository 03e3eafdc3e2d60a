# A latitude in minutes beside a decimal longitude is asked about

**Found by** a model tester, by comparing two versions of `readPosition`. Not shown in a browser.

`38 18 50.4 N 76.421 W` was pinned. Since `Route 5 38.314 N 76.421 W` reads the 5 as a road's number, it is asked about, with 50.4° N first unless the phone has been near the right place. The right place is still offered. **Left as it is:** the two texts have the same form, and this one seems the rarer (model-labelled).
