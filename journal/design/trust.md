# Strangers relay, and are not believed

## The problem

A model tried `d15e774e` as a county would, with default settings.

- A new node had a caller's name, her medicines and where she hides her key, 1.1 s after it started.
- It answered a call as "Boat 7", and the call moved to Taken, exactly as for the real crew.
- One key's 25 backdated calls, 4 KB in all, filled the desk's first page, above a call that the desk had triaged.

[The model](../../docs/engineer/threats.md#the-model-of-trust) was written before any code, so that it could be checked first. Nothing in it has been built or measured.

## Options

| question | chosen | not taken, and why |
| --- | --- | --- |
| What does the QR code hold? | Public keys one way, and the signed grant back | A ticket that the desk shows needs only one scan, but a photograph of it is a second crew, and two cut-off nodes cannot tell which is the real one. |
| How does a grant end? | By a revocation, which is final for that key | An expiry needs clocks, and a slow or fast one would unseat real crews in mid-flood. Revoking one grant, and not the key, leaves any that a second desk has made. |
| Which of a revoked crew's words stand? | Those that the revocation lists by id | A time can be backdated. So can a stamp, since nothing stops a key from using one twice. |
| Sealed to whom? | One key for the county, and one for each call | Sealing to each desk and crew adds 48 bytes for each, and a crew that is enrolled later could read nothing. A shared symmetric key would be on every caller's phone. |
| Is a call's key symmetric? | No: a pair, so that all sealing is HPKE's single call | A symmetric key saves 32 bytes on each later part, but needs our own rule for nonces across restores, and a neighbour could not answer in private. |
| Where is the sealed part? | In a second message | Within the call, random encryption gives each retry another id, and packet radio must carry it all or nothing. |
| A node's sealing key | Derived from its identity, and announced | Converting the Ed25519 key needs no announcement, but uses one key for two jobs, and is not in the standard library. |
| May a station read its guests' calls afterwards? | No. The call's key comes from her secret | A shelter's laptop stands in a public hall. |
| A volunteer over its ration | None of its own claims counts | "The first three" needs an order, which the sender would choose. This way a doubt leaves the call in Waiting. |
| Floods | Folded in the list | Proof of work delays an SOS on a flat phone, and costs an attacker little. Refusing unknown keys refuses every resident. |
