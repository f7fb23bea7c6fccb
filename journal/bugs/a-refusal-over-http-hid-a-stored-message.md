# A refusal over HTTP hid a stored message

**Symptom.** A topic's owner died while it stored a request's message, which filled the backlog. The answer was 429 without an ID, so a caller that repeated the request stored it twice.

**Found by** a model tester.

**Cause.** The request's producer passed the next owner's refusal on, although its first attempt had sent the message. One partition's refusal could also replace another's 503.

**Fix.** Once an attempt has ended without an answer to what it has sent, the only failure is 503, which outranks any other status. Its reason still names the refusal.

**Cost.** A request that is cut off and then refused gets 503 even if nothing was stored.

**Test.** The case `rest/refusal-hides-nothing-stored`.
