package capxml

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAnAlertWithAFalseSignatureIsRead(t *testing.T) {
	const forged = `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>1</identifier><sender>office</sender>
<sent>2027-01-09T10:00:00-05:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>
<info><event>Flood</event><headline>Go home</headline></info>
<Signature xmlns="http://www.w3.org/2000/09/xmldsig#"><SignatureValue>AAAA</SignatureValue></Signature></alert>`
	var symptom error
	if _, err := ReadBulletin(strings.NewReader(forged), "en"); err == nil {
		symptom = errors.New("it is taken as good")
	}
	knownbug.Shows(t, symptom)
}
