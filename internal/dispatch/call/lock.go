package call

import "cmp"

// A node that is wiped loses the key of its guests' calls. So such a call has a Lock: a salt, and the digest of a Proof
// that only her phone's secret gives. An end with that Proof is hers under any key. It tells nothing of her other calls.

const saltLetters, proofLetters, lockLetters = 5, 16, saltLetters + 12

// leastSecretBytes is the length of the page's. Anyone could guess a shorter one, or a namesake have it by chance.
const leastSecretBytes = 16

func proofOf(secret, salt string) string { return digest("proof " + salt + secret)[:proofLetters] }

func lockOf(salt, proof string) string { return (salt + digest("lock "+salt+proof))[:lockLetters] }

// Salted is the speaker of a new call, whose Lock is the same in each try under one key.
func (s Speaker) Salted(key string, in Intent) Speaker {
	in = in.Whole()
	in.Side = "" // which depends on her role
	s.salt = OnceOf(cmp.Or(key, NewRun()), NoCall, in)[:saltLetters]
	return s
}

func (s Speaker) lock() string {
	if len(s.Secret) < leastSecretBytes && !s.tried || s.Secret == "" || s.salt == "" || !IsGuest(s.devices()[0]) {
		return ""
	}
	return lockOf(s.salt, proofOf(s.Secret, s.salt))
}

// MayProve reports whether the speaker's calls have a Lock.
func (s Speaker) MayProve() bool { return len(s.Secret) >= leastSecretBytes && IsGuest(s.devices()[0]) }

func (b *Body) opensTo(proof string) bool {
	return b.Lock != "" && proof != "" && lockOf(b.Lock[:saltLetters], proof) == b.Lock
}

// ProofBy is what shows that whoever has a secret made the call, or empty if she did not.
func (b *Body) ProofBy(secret string) string {
	if b.Lock == "" || len(secret) < leastSecretBytes {
		return ""
	} else if proof := proofOf(secret, b.Lock[:saltLetters]); b.opensTo(proof) {
		return proof
	}
	return ""
}
