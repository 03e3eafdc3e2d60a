# A token with a plus sign failed in a link

**Found by** a model tester. About half of the tokens from `openssl rand -base64 32` got 401 in `?token=`.

**Cause and fix.** A query reads `+` as a space, and so does the page. The comparison now takes the two for one. For the signs that end or escape a query, the node says at its start that they must be encoded.

**Test.** `TestATokenWithAPlusWorksInALink`. **Cost.** None.
