# Other capitals made another office

**Found by** a model tester (`office_name_case`): the spare desk could not withdraw the order.

**Cause.** Offices were told apart by their exact names.

**Fix.** Names that differ only in capitals are read as one, spelt the same whatever the order of the lines.

**Test.** `TestCapitalsMakeNoSecondOffice`.

**Cost.** Earlier releases still see two offices.
