# A country's code hid a telephone number in a check-in

**Symptom.** **Find someone** missed "Ann 757-555-0142" for +1 757 555 0142, and "7575550142" for 555-0142.

**Cause.** Digits were words like any other, and each sought word had to begin one of the name's.

**Fix.** If that fails, each side's numbers of seven digits or more are taken out. They fit if the last ten digits of one end with the other's. The remaining words must still fit.

**Tests.** `TestACheckInIsFoundByANumberWithItsCountrysCode`, and four rows of `TestARelativeFindsANameAsSheWouldTypeIt`.
