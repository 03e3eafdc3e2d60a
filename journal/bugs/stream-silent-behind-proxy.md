# A stream was silent behind nginx

**Found by** a model tester: no byte in 75 s, with five SOS sent. nginx buffers an answer by default. Streams now send `X-Accel-Buffering: no`.

**Test.** `TestAStreamAsksProxiesNotToHoldItBack`. **Cost.** None.
