// Package say has all that the app says beside the page, but for the few words that Java needs while there is no node.
package say

import "fmt"

// Language is "es" for Spanish. Any other gets English.
type Language string

// Phrase is a format for fmt, in English and in Spanish.
type Phrase struct{ en, es string }

// In fills in the phrase.
func (p Phrase) In(language Language, values ...any) string {
	if language == "es" {
		return fmt.Sprintf(p.es, values...)
	}
	return fmt.Sprintf(p.en, values...)
}

// Tag names the language that the phrases are in.
var Tag = Phrase{"en", "es"}

// How the app is doing.
var (
	Alone  = Phrase{"No other phone is in reach.", "No hay otro teléfono al alcance."}
	Linked = Phrase{"Phones linked to this one: %d.", "Teléfonos enlazados con este: %d."}

	DiskFull = Phrase{
		"This phone's storage is full, so messages may not be saved. Delete some videos or apps.",
		"Este teléfono no tiene espacio, y puede que no guarde mensajes. Borre algunos videos o aplicaciones."}
	NoRoomToStart = Phrase{
		"This phone's storage is full, so Floodlight cannot start, and nothing can be sent. Delete some videos or apps.",
		"Este teléfono no tiene espacio: Floodlight no arranca, y no se puede enviar nada. Borre algunos videos o aplicaciones."}
	FolderNewer = Phrase{
		"A later Floodlight has saved messages on this phone. Install that one again. Until then nothing can be sent.",
		"Un Floodlight más nuevo guardó mensajes en este teléfono. Instálelo de nuevo. Hasta entonces no se puede enviar nada."}
	CannotStart = Phrase{
		"Floodlight cannot start, so nothing can be sent. Restart the phone. If that fails, clear the app's storage in Settings, which erases its messages.",
		"Floodlight no arranca, y no se puede enviar nada. Reinicie el teléfono. Si no basta, borre los datos de la aplicación en Ajustes; eso borra sus mensajes."}
	NoBluetooth = Phrase{
		"This phone has no Bluetooth LE. It can reach others only on the same Wi-Fi.",
		"Este teléfono no tiene Bluetooth LE. Solo alcanza a otros en la misma red Wi-Fi."}
	NearbyRefused = Phrase{
		"Floodlight may not use Bluetooth, so it cannot reach phones near you. In its permissions, allow Nearby devices.",
		"Floodlight no puede usar Bluetooth, y no alcanza a los teléfonos cercanos. En sus permisos, permita Dispositivos cercanos."}
	BluetoothOff = Phrase{
		"Bluetooth is off, so Floodlight cannot reach phones near you. Turn it on.",
		"Bluetooth está apagado, y Floodlight no alcanza a los teléfonos cercanos. Enciéndalo."}
	ScanRefused = Phrase{
		"This Android finds other phones only for apps that may use location. In Floodlight's permissions, allow Location.",
		"Este Android solo busca otros teléfonos si la aplicación puede usar la ubicación. En los permisos de Floodlight, permita Ubicación."}
	ScanOff = Phrase{
		"This Android finds other phones only while Location is on. Turn it on.",
		"Este Android solo busca otros teléfonos con la Ubicación encendida. Enciéndala."}
	NotOpened = Phrase{
		"Open Floodlight once, so that Android lets it look for other phones.",
		"Abra Floodlight una vez, para que Android le deje buscar otros teléfonos."}
	BluetoothFails = Phrase{
		"Bluetooth is not working as it should. Turn it off and on again.",
		"Bluetooth no funciona como debe. Apáguelo y enciéndalo de nuevo."}
	NotificationsOff = Phrase{
		"Notifications are off, so you will miss answers and official notices. Allow them for Floodlight.",
		"Las notificaciones están apagadas, y se perderá respuestas y avisos oficiales. Permítalas para Floodlight."}
	OldWebView = Phrase{
		"This phone's Android System WebView is too old to show Floodlight. Update it in the Play Store.",
		"El WebView del sistema Android es demasiado viejo para mostrar Floodlight. Actualícelo en Play Store."}
	BatteryLimited = Phrase{
		"Android may stop Floodlight while the screen is off. Let it always run in the background.",
		"Android puede detener Floodlight con la pantalla apagada. Permita que siempre funcione en segundo plano."}
	PositionRefused = Phrase{
		"An SOS cannot say where you are unless you type it. In Floodlight's permissions, allow precise Location.",
		"Un SOS no puede decir dónde está usted si no lo escribe. En los permisos de Floodlight, permita la Ubicación precisa."}
	PositionOff = Phrase{
		"An SOS cannot say where you are unless you type it. Turn Location on.",
		"Un SOS no puede decir dónde está usted si no lo escribe. Encienda la Ubicación."}
	PortTaken = Phrase{
		"Another app is in Floodlight's way. You can call for help, but not change an earlier call. Restart the phone.",
		"Otra aplicación estorba a Floodlight. Puede pedir ayuda, pero no cambiar una llamada anterior. Reinicie el teléfono."}
)

// Notifications.
var (
	Notice          = Phrase{"Official notice · %s", "Aviso oficial · %s"}
	NoticeUpdated   = Phrase{"Notice updated · %s", "Aviso actualizado · %s"}
	NoticeWithdrawn = Phrase{"Notice withdrawn · %s", "Aviso retirado · %s"}
	NoLongerStands  = Phrase{"No longer in force: %s", "Ya no está vigente: %s"}
	PartMissing     = Phrase{"Part of this notice has not arrived yet.", "Parte de este aviso aún no llega."}
	MayBeReplaced   = Phrase{"This notice may have been changed or withdrawn since.", "Puede que este aviso ya se haya cambiado o retirado."}
	MoreBeside      = Phrase{"More has been said about this notice. Open Floodlight.", "Hay más sobre este aviso. Abra Floodlight."}
	OnlyTheStart    = Phrase{"This is only the start. Open Floodlight to read it all.", "Esto es solo el comienzo. Abra Floodlight para leerlo todo."}
	MoreNews        = Phrase{"More notices or answers have come. Open Floodlight.", "Llegaron más avisos o respuestas. Abra Floodlight."}

	Practice     = Phrase{"Practice · %s", "Práctica · %s"}
	Verified     = Phrase{"Verified · %s: %s", "Verificado · %s: %s"}
	Unverified   = Phrase{"Someone writes: %s", "Alguien escribe: %s"}
	Coming       = Phrase{"A helper says they are on the way", "Alguien dice que va en camino"}
	Sealed       = Phrase{"(private words)", "(palabras privadas)"}
	Neighbour    = Phrase{"A neighbour says they are on the way. No crew is yet", "Un vecino dice que va en camino. Aún no va ningún equipo"}
	Revoked      = Phrase{"The county has revoked this phone, so your answer no longer counts", "El condado revocó este teléfono, así que su respuesta ya no cuenta"}
	NobodyComing = Phrase{"News of your call: nobody is on the way", "Novedades de su llamada: nadie va en camino"}
	Reached      = Phrase{"Your call has reached %s. Nobody is on the way now", "Su llamada llegó a %s. Nadie va en camino por ahora"}
	NewJob       = Phrase{"The desk asks you to go to call %s", "La central le pide ir a la llamada %s"}
	Recalled     = Phrase{"The desk has taken you off call %s", "La central le retiró de la llamada %s"}
	SaidResolved = Phrase{"Someone says that your call is resolved", "Alguien da por resuelta su llamada"}
	ClosedBy     = Phrase{"%s has closed your call", "%s cerró su llamada"}
	SaySo        = Phrase{"If help is still needed, open Floodlight and say so.", "Si todavía hace falta ayuda, abra Floodlight y dígalo."}
	CallNews     = Phrase{"A call that you answered has news", "Una llamada que usted respondió tiene novedades"}
	CallEnded    = Phrase{"A call that you answered has closed", "Una llamada que usted respondió se cerró"}
	StillGoing   = Phrase{"Are you still on your way?", "¿Sigue en camino?"}
)

// The self-check.
var (
	Check   = Phrase{"Check this phone", "Revisar este teléfono"}
	Preview = Phrase{
		"This app is a preview. Its makers have never installed it on a phone, run it on Android, or tried it with a real radio. Do not rely on it alone: call 911 if you can.",
		"Esta aplicación es una versión preliminar. Sus autores nunca la han instalado en un teléfono, ni ejecutado en Android, ni probado con una radio real. No dependa solo de ella: llame al 911 si puede."}
	NothingToMend = Phrase{"No setting needs changing.", "No hay que cambiar ningún ajuste."}
	OpenSettings  = Phrase{"Open Settings", "Abrir Ajustes"}
	CheckAgain    = Phrase{"Check again", "Revisar de nuevo"}
	Yes           = Phrase{"Yes", "Sí"}
	No            = Phrase{"No", "No"}
	None          = Phrase{"None", "Ninguna"}
	Nobody        = Phrase{"Nobody: this copy has no county's keys", "Nadie: esta copia no tiene las claves de un condado"}

	Radios      = Phrase{"Radios", "Radios"}
	Advertising = Phrase{"Bluetooth shows this phone to others", "Bluetooth muestra este teléfono a otros"}
	Scanning    = Phrase{"Bluetooth looks for others", "Bluetooth busca a otros"}
	Heard       = Phrase{"Phones heard by Bluetooth", "Teléfonos oídos por Bluetooth"}
	WiFi        = Phrase{"Wi-Fi or hotspot", "Red Wi-Fi o zona Wi-Fi"}
	Links       = Phrase{"Linked now", "Enlazados ahora"}
	Messages    = Phrase{"Messages on this phone", "Mensajes en este teléfono"}
	Offices     = Phrase{"Official notices come from", "Los avisos oficiales vienen de"}

	Rate       = Phrase{"Bluetooth's rate", "Velocidad de Bluetooth"}
	RateHow    = Phrase{"Open Floodlight on a second phone nearby. The test takes about 10 seconds.", "Abra Floodlight en otro teléfono cercano. La prueba tarda unos 10 segundos."}
	Measure    = Phrase{"Measure the rate", "Medir la velocidad"}
	Measuring  = Phrase{"Measuring…", "Midiendo…"}
	Measured   = Phrase{"%d kbit/s, at a signal of %d dBm. Connecting took %d ms, and a round trip %d ms.", "%d kbit/s, con una señal de %d dBm. Conectar tardó %d ms, y la ida y vuelta %d ms."}
	NobodyNear = Phrase{"No other phone is heard. Bring one closer, and try again.", "No se oye otro teléfono. Acerque uno e inténtelo de nuevo."}
	RateFailed = Phrase{"The test failed. Try again, with a phone nearer than any laptop.", "La prueba falló. Inténtelo de nuevo, con un teléfono más cerca que cualquier computadora."}

	Share     = Phrase{"Give this app to someone", "Pasar esta aplicación a alguien"}
	ShareHow  = Phrase{"It needs no internet. Put both phones on one Wi-Fi, or turn on your hotspot and let the other phone join it.", "No necesita internet. Ponga ambos teléfonos en la misma red Wi-Fi, o encienda su zona Wi-Fi y conecte el otro."}
	ShareScan = Phrase{"On the other phone, turn off mobile data. Then scan this code, or type the address into a browser. It works for half an hour.", "En el otro teléfono, apague los datos móviles. Luego escanee este código, o escriba la dirección en un navegador. Sirve por media hora."}
	ShareNone = Phrase{"This phone is on no Wi-Fi, and its hotspot is off.", "Este teléfono no está en ninguna red Wi-Fi, y su zona Wi-Fi está apagada."}
	ShareOn   = Phrase{"Offer the app", "Ofrecer la aplicación"}
	ShareOff  = Phrase{"Stop offering it", "Dejar de ofrecerla"}
	Download  = Phrase{"Download Floodlight", "Descargar Floodlight"}
	Install   = Phrase{
		"It needs Android 10 or later. Take it only from someone you trust. Open the file once it has come, and let your browser install apps if Android asks.",
		"Necesita Android 10 o posterior. Acéptela solo de alguien de confianza. Abra el archivo cuando llegue y, si Android lo pide, permita que su navegador instale aplicaciones."}

	Report     = Phrase{"Report", "Informe"}
	ReportHow  = Phrase{"Send this to whoever gave you the app, even if all works. It has no messages, names or positions.", "Envíelo a quien le dio la aplicación, aunque todo funcione. No contiene mensajes, nombres ni ubicaciones."}
	SendReport = Phrase{"Send the report", "Enviar el informe"}
	TurnOff    = Phrase{"Turn Floodlight off", "Apagar Floodlight"}
	TurnOffHow = Phrase{"Until you open it again, this phone will send, get and pass on nothing.", "Hasta que lo abra de nuevo, este teléfono no enviará, recibirá ni pasará nada."}
)

// Writes heads a line of a thread.
var Writes = Phrase{"Message from %s", "Mensaje de %s"}
