package portal

// words are the pages' in one language. Those with a verb of package fmt take one value.
type words struct {
	Language, OtherLanguage, OtherName string

	Title, Ask, AskOther, News, What, NewsLabel, NewsHint, People, Name, Life, Optional, Public, Overheard string
	Send, SendNews, SendPractice, SendReal, Exercise, Back                                                 string

	Safe, SafeHint, FullName, SafeWords, Listed, NeedsName string

	Yours, Theirs, Practice, Saved, Passed, Reached, Coming, Nobody, SaidResolved, ClosedBy, Ended, You, Ago string
	Helper, Unchecked, OnTheWay, TurnedBack, Resolved, Renews, Refresh                                       string

	Neighbour, OnlyNeighbours, Revoked string

	Notices, Withdrawn, MayStand, MayBeReplaced, PartMissing, AlsoSaid string

	Alone, DeskSilent, Unread, TooLong, Busy, Failed, BadPass, NotFound, NameIs string

	More, ComeBack, ComeBackHow, YourPass, Elsewhere, PassLabel, Find, FullTitle, FullHow string
}

var english = words{
	Language: "en", OtherLanguage: "es", OtherName: "Español",

	Title: "Help point", Ask: "Ask for help", AskOther: "Call for someone else", News: "Add news",
	What: "What is happening, and where?", NewsLabel: "Your news",
	NewsHint: "If help is no longer needed, say so here. The county desk then closes the call.",
	People:   "People", Name: "Your name", Life: "A life is in danger", Optional: "All optional.",
	Public: "Others with Floodlight may read it.", Overheard: "This Wi-Fi is open, so anyone nearby can overhear it.",
	Send: "Send SOS", SendNews: "Send update", SendPractice: "Send as practice", SendReal: "Real emergency? Send a real SOS",
	Exercise: "An exercise is running. A practice call brings no real help.", Back: "Back",

	Safe: "I am safe", SafeHint: "Relatives can then find you by name at any help point. It does not end a call for help.",
	FullName: "Full name", SafeWords: "A few words (optional)", Listed: "You are listed as safe: %s", NeedsName: "Not sent: write your name.",

	Yours: "Your SOS", Theirs: "Your call for someone else", Practice: "Practice",
	Saved: "Saved at this help point", Passed: "Passed to another phone", Reached: "Reached the county desk (%s)",
	Coming: "On the way: %d", Nobody: "Nobody is on the way yet",
	SaidResolved: "Someone says that this call is resolved. If help is still needed, add news.",
	ClosedBy:     "Closed by %s. If help is still needed, send SOS again.", Ended: "This call has ended.", You: "You", Ago: "%d min ago",
	Helper: "A helper", Unchecked: "name not checked", OnTheWay: "On the way", TurnedBack: "Took back their answer", Resolved: "Says it is resolved",
	Renews: "This page looks for answers by itself. It cannot alert you once it is closed.", Refresh: "Look for answers",

	Neighbour: "A neighbour", OnlyNeighbours: "No crew yet. Neighbours on the way: %d", Revoked: "Revoked by the county: do not count on it",

	Notices: "Official notices", Withdrawn: "Withdrawn", MayStand: "This may have expired.",
	MayBeReplaced: "This notice is old, and may have been changed or withdrawn since.",
	PartMissing:   "Part of this notice has not arrived yet.", AlsoSaid: "They have also said",

	Alone:      "This help point reaches no other phone now. What you send waits here, and goes out when it can.",
	DeskSilent: "The county desk has not been heard here for some time. Calls and orders may not be getting through.",
	Unread:     "Notices and answers may be missing just now. You can still send an SOS.",
	TooLong:    "Not sent: the text is too long. Shorten it and send again.",
	Busy:       "Not sent: the network is busy. Wait a moment, and send again.",
	Failed:     "Not sent. Try again, and tell the staff if it fails.",
	BadPass:    "That is no pass. A pass has ten letters and digits.",
	NotFound:   "This help point has no call under that pass. Check it, or send an SOS.", NameIs: "Name",

	More: "Come back later, or open the full page", ComeBack: "To read your answer later",
	ComeBackHow: "Join this Wi-Fi again. If this page does not open by itself, type this in a browser:",
	YourPass:    "Write down your pass, in case the page does not know you:", Elsewhere: "Called before, and do not see your call?",
	PassLabel: "Your pass", Find: "Find my call", FullTitle: "The full page",
	FullHow: "It has a map and alerts, finds relatives, and cannot be overheard. Close this window, choose to stay on the Wi-Fi without internet, " +
		"and type the address below in a browser. If that warns you, choose Advanced or Show Details, and go on. A call that you sent here stays on this page.",
}

var spanish = words{
	Language: "es", OtherLanguage: "en", OtherName: "English",

	Title: "Punto de ayuda", Ask: "Pedir ayuda", AskOther: "Pedir ayuda para otra persona", News: "Añadir novedad",
	What: "¿Qué pasa, y dónde?", NewsLabel: "Su novedad",
	NewsHint: "Si ya no hace falta ayuda, dígalo aquí. La central del condado cerrará la llamada.",
	People:   "Personas", Name: "Su nombre", Life: "Hay una vida en peligro", Optional: "Todo es opcional.",
	Public: "Otras personas con Floodlight podrían leerlo.", Overheard: "Este Wi-Fi es abierto: cualquiera que esté cerca puede captarlo.",
	Send: "Enviar SOS", SendNews: "Enviar novedad", SendPractice: "Enviar como práctica", SendReal: "¿Emergencia real? Enviar un SOS real",
	Exercise: "Hay un simulacro en curso. Una llamada de práctica no trae ayuda real.", Back: "Volver",

	Safe: "Estoy a salvo", SafeHint: "Su familia podrá buscar su nombre en cualquier punto de ayuda. No termina una llamada de auxilio.",
	FullName: "Nombre completo", SafeWords: "Unas palabras (opcional)", Listed: "Figura a salvo: %s", NeedsName: "No se envió: escriba su nombre.",

	Yours: "Su SOS", Theirs: "Su llamada por otra persona", Practice: "Práctica",
	Saved: "Guardado en este punto de ayuda", Passed: "Pasó a otro teléfono", Reached: "Llegó a la central del condado (%s)",
	Coming: "En camino: %d", Nobody: "Aún no va nadie en camino",
	SaidResolved: "Alguien dice que esta llamada está resuelta. Si aún hace falta ayuda, añada una novedad.",
	ClosedBy:     "Cerrada por %s. Si aún hace falta ayuda, envíe otro SOS.", Ended: "Esta llamada terminó.", You: "Usted", Ago: "hace %d min",
	Helper: "Alguien que ayuda", Unchecked: "nombre sin comprobar", OnTheWay: "Va en camino", TurnedBack: "Retiró su respuesta", Resolved: "La da por resuelta",
	Renews: "Esta página busca respuestas por sí sola. Una vez cerrada, no puede avisarle.", Refresh: "Buscar respuestas",

	Neighbour: "Un vecino", OnlyNeighbours: "Aún sin equipo. Vecinos en camino: %d", Revoked: "Revocado por el condado: no cuente con ello",

	Notices: "Avisos oficiales", Withdrawn: "Retirado", MayStand: "Puede que haya vencido.",
	MayBeReplaced: "Este aviso es antiguo, y puede que se haya cambiado o retirado.",
	PartMissing:   "Aún no ha llegado una parte de este aviso.", AlsoSaid: "También dijeron",

	Alone:      "Este punto de ayuda no alcanza ahora a ningún otro teléfono. Lo que envíe espera aquí, y saldrá cuando se pueda.",
	DeskSilent: "Hace rato que aquí no se oye a la central del condado. Puede que las llamadas y los avisos no estén llegando.",
	Unread:     "Puede que ahora falten avisos y respuestas. Aun así puede enviar un SOS.",
	TooLong:    "No se envió: el texto es demasiado largo. Acórtelo y envíelo de nuevo.",
	Busy:       "No se envió: la red está ocupada. Espere un poco y envíelo de nuevo.",
	Failed:     "No se envió. Inténtelo de nuevo, y avise al personal si falla.",
	BadPass:    "Eso no es una clave. Una clave tiene diez letras y cifras.",
	NotFound:   "Este punto de ayuda no tiene ninguna llamada con esa clave. Revísela, o envíe un SOS.", NameIs: "Nombre",

	More: "Volver más tarde, o abrir la página completa", ComeBack: "Para leer su respuesta más tarde",
	ComeBackHow: "Conéctese de nuevo a este Wi-Fi. Si esta página no se abre sola, escriba esto en un navegador:",
	YourPass:    "Anote su clave, por si la página no le reconoce:", Elsewhere: "¿Ya llamó y no ve su llamada?",
	PassLabel: "Su clave", Find: "Buscar mi llamada", FullTitle: "La página completa",
	FullHow: "Tiene mapa y alertas, busca a familiares y nadie puede captarla. Cierre esta ventana, elija seguir en el Wi-Fi sin internet " +
		"y escriba la dirección de abajo en un navegador. Si le avisa, elija Configuración avanzada o Mostrar detalles y continúe. " +
		"Una llamada enviada aquí sigue en esta página.",
}
