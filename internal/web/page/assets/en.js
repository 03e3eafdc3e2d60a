// The page's words in English. They are for residents, so they name no node, mesh, link or key.

const number = new Intl.NumberFormat("en").format;

/** @type {(n: number, one: string, many: string) => string} */
const count = (n, one, many) => `${number(n)} ${n === 1 ? one : many}`;

/**
 * @typedef {(n: number) => string} OfNumber
 * @typedef {(text: string) => string} OfText
 */

export const en = {
  number,

  /** By the data-say of an element in index.html. */
  page: {
    connecting: "Connecting…",
    notices: "Official notices",
    helpTab: "My SOS",
    callsTab: "Calls",
    statusesTab: "Messages",
    views: "Views",
    optional: "All optional. Anyone with Floodlight can read it.",
    people: "People",
    name: "Your name",
    position: "Your position",
    positionExample: "38.314° N, 76.421° W",
    locate: "Locate me",
    movedHint: "If you have moved, change your position too.",
    sendUpdate: "Send update",
    separate: "Call for someone else",
    haveMoved: "I have moved",
    whoAndWhere: "Who needs help, and where?",
    theirPosition: "Their position",
    withMe: "They are where I am",
    forCrews: "This is the page for residents. Crews and the desk: scan your own sheet again.",
    knownAs: "Others know this phone as",
    going: "You answered",
    search: "Search",
    order: "Order of calls",
    latest: "Latest",
    wait: "Oldest",
    distance: "Nearest",
    filter: "Which calls",
    all: "All calls",
    untaken: "Not taken",
    previous: "Previous",
    next: "Next",
    pages: "Pages",
    statuses: "Messages",
    statusLabel: "News that is not an emergency",
    sendStatus: "Send message",
    noStatuses: "No message has reached this phone.",
    unsaved: "Not sent yet",
    orConfirm: ", or press and then confirm",
    realSOS: "Real emergency? Real SOS…",
    again: "Your next SOS will repeat the words of your last call:",
    afresh: "Leave these words out",
    otherLanguage: "Español",
    life: "A life is in danger",
    lifeUnsent: "Not sent yet: hold SOS to send it.",
    pickOnMap: "Pick the place on a map",
    iAmSafe: "I am safe",
    seek: "Find someone",
    fullName: "Full name",
    safeWords: "A few words (optional)",
    theirName: "Their name",
    map: "Map",
    toDesk: "Desk",
    crewName: "Your crew's name, such as Boat 7",
    tracked: "Show our position on the map",
    saveJobs: "Save my jobs as a file",
    back: "Back",
  },

  alone: "No phone in reach",
  /** @type {OfNumber} */
  links: (n) => `${count(n, "phone", "phones")} in reach`,
  loading: "loading",
  catchingUp: "catching up",
  away: "Not connected",
  refused: "Not allowed",
  awayNotice: "Floodlight is not answering. This page may be out of date, and will keep trying.",
  unreachable: "This page cannot reach Floodlight, and will keep trying.",
  ifItLasts: "If this lasts, tap Reconnect or scan the sheet again, and go past the browser's warning.",
  reconnect: "Reconnect",
  refusedNotice: "This page is not allowed in. Open the link that you were given again.",
  wrongLink: "The link that you opened is no longer valid, so this is the page for residents. You can still call for help.",
  deskSilent: "The county desk has not been heard here for some time. Calls and orders may not be getting through.",
  aloneNotice: "No other phone is in reach. What you send waits here, and goes out when one is.",
  diskNotice: "This phone's storage is full. Free some space: until then messages may not be saved.",
  busyNotice: "The network is busy. SOS and answers still go; other messages wait.",
  /** @type {OfText} */
  keptSince: (time) => `This phone keeps calls back to about ${time}, and only some earlier ones.`,
  cut: "The disk is full, so only the latest calls are listed.",
  /** @type {OfNumber} */
  toCome: (n) => `About ${count(n, "more message is", "more messages are")} still to come.`,

  detailsTitle: "Ask for help",
  newsTitle: "Has anything changed?",
  textLabel: "What is happening, and where?",
  newsLabel: "Your news",
  hold: "Hold to send",
  holdAgain: "Hold: I still need help",
  holdPractice: "Practice: hold to send",
  nothingNew: "Nothing new to add",
  /** @type {OfText} */
  unsent: (list) => `Not sent yet: ${list}`,
  yourMove: "your move",
  placeInWords: "position in words",
  earlierPosition: "earlier position",
  peopleCount: "people",
  noDetails: "No details added",
  /** @type {OfText} */
  withDetails: (list) => `With ${list}`,
  yourText: "your text",
  position: "position",
  /** @type {OfText} */
  oldPosition: (time) => `position from ${time}`,
  name: "name",
  /** @type {OfNumber} */
  people: (n) => count(n, "person", "people"),
  /** @type {OfText} */
  peopleInWords: (text) => `People: ${text}`,
  /** @type {OfText} */
  positionInWords: (text) => `Position: ${text}`,
  /** @type {OfText} */
  nameInWords: (text) => `Name: ${text}`,
  notANumber: "That is not a number, so it will be sent as words.",
  /** @type {OfNumber} */
  roomLeft: (n) => `Room for about ${count(n, "more letter", "more letters")}`,
  /** @type {OfNumber} */
  tooLong: (n) => `Too long by about ${count(n, "letter", "letters")}`,
  shorten: "Not sent: the text is too long. Shorten it and send again.",
  positionUse: "It goes with your SOS, and gives you the distance to other calls.",
  /** @type {OfText} */
  readAs: (place) => `Read as ${place}.`,
  /** @type {OfText} */
  withWords: (text) => `These words go with it: ${text}`,
  /** @type {OfText} */
  givenEarlier: (text) => `given earlier: ${text}`,
  pinLeft: "You have written another place, so only the words will be sent. Is the position beside them still right?",
  positionAsWords: "That will be sent as words. For distances, write degrees, or paste them from a map.",
  whichPlace: "That is not clear. Tap the place that you mean, or write it again. Until then it is sent as words.",
  farPlace: "That is far from where you were. Tap the place that you mean, or write it again. Until then it is sent as words.",
  deadLink: "That link gives no position, and crews may have no internet to open it. Write an address or degrees instead.",
  locating: "Looking for your position… You can send your SOS now: the position will follow.",
  /** @type {OfNumber} */
  located: (metres) => `Found, to within ${number(metres)} m.`,
  /** @type {OfNumber} */
  locatedElsewhere: (metres) => `A position was found, to within ${number(metres)} m. What you wrote stays, unless you tap this one.`,
  /** @type {OfText} */
  positionIsOld: (time) => `This position is from ${time}, and others will be told so. If it is no longer right, change it.`,
  positionInDoubt: "This position is from your last call. Is it still right? Until you say so, others are told that you may have left it.",
  /** @type {OfText} */
  earlierInWords: (place) => `Earlier position, may have left it: ${place}`,
  movedUnsent: "Not sent yet. Write where you are now, and tap Send update.",
  locatingInCall: "Looking for your position… It will be sent when it is found.",
  fixFailed: "Your position could not be found, so it was not sent. Write where you are, and tap Send update.",
  fixUnsent: "A position was found, but not sent: the one that you gave may be better. To use it, tap it in My SOS, and then Send update.",
  fixNotTheirs: "A position was found, but not sent for the other person: you may have moved since. If you know where they are, tap Add news on their call.",
  fixAfterHelp: "A position was found, but not sent: someone says that your call is resolved. If you still need help, tap Send update.",
  stillThere: "It is still right",
  /** @type {OfText} */
  distancesFrom: (time) => `Distances are from your position of ${time}.`,
  /** @type {OfText} */
  distancesRough: (margin) => `Your own position is rough (${margin}), and so are distances and directions.`,
  noDistances: "For distances and Nearest, give your position in My SOS.",
  theirPositionUse: "Degrees, or a link from a map. An address goes as words.",
  onlyIfChanged: "Leave empty whatever has not changed.",
  locateDenied: "The browser does not allow it. Type your position, or say where you are in words.",
  locateFailed: "No position was found. Type your position, or say where you are in words.",

  askSOS: { title: "Send an SOS?", effect: "It goes to every phone that can be reached.", send: "Send SOS" },
  askAgain: { title: "Say that you still need help?", effect: "It is added to your call. Anyone on the way is told.", send: "I still need help" },
  askPractice: { title: "Send a practice SOS?", effect: "It is marked as practice, and brings no real help.", send: "Send as practice" },
  askReal: { title: "Send a real SOS?", effect: "It is not part of the exercise, and stays open when that ends.", send: "Send a real SOS" },
  who: {
    title: "Not sent yet: who needs help?",
    /** @type {OfText} */
    effect: (name) => `This phone already has an open call, from ${name}.`,
    /** @type {OfText} */
    closed: (name) => `This phone’s last call was from ${name}. For the same person, its words are sent again.`,
    unnamed: "This phone already has an open call, with no name.",
    same: "The same person: change the name",
    other: "Someone else here: send a new SOS",
  },
  whose: { title: "Who is this about?", effect: "You typed it in the form for your own SOS, and have not sent it.", mine: "Me", theirs: "The other person" },
  askSeparate: "Call for someone else",
  separateEffect: "This call is for them. If you need help too, send your own SOS.",
  otherNewsEffect: "It is added to this call, and says that help is still needed.",

  labels: { off: "Your signing off", safe: "Your “I am safe”", call: "Your SOS", separate: "Your call for someone else", news: "Your update", reply: "Your answer", status: "Your message" },
  /** @type {OfText} */
  saving: (label) => `${label}: saving…`,
  /** @type {OfText} */
  saved: (label) => `${label} is saved on this phone.`,
  /** @type {OfText} */
  notSaved: (label) => `${label} is not sent yet.`,
  troubles: {
    away: "Floodlight is not answering.",
    busy: "The network is busy, and takes only SOS for now.",
    tooFast: "Too many have been sent at once.",
    noCall: "That call is not here now, and may come back.",
    disk: "This phone's storage is full: free some space.",
    refused: "Open the link that you were given again.",
  },
  /** @type {OfNumber} */
  error: (status) => `Floodlight answered with error ${status}.`,
  retrying: "Trying again.",
  keepOpen: "Keep this page open: the browser cannot store it.",
  stop: "Do not send",
  stopped: "It was not sent. Your text is back where you typed it.",
  stoppedUnsure: "It may already have gone out. Your text is back where you typed it.",
  stoppedCall: "Your SOS may already have gone out. If so, this page will cancel it. Your text is back where you typed it.",
  recalled: "The SOS that you stopped had already gone out, so it is being cancelled. If you need help, send SOS again.",
  tooLate: "Your answer was not sent: that call has ended.",
  /** @type {OfText} */
  notSent: (text) => `Not sent: ${text}`,
  notTaken: "Your answer was not sent: that call has changed, or is no longer here.",
  resent: "That call can take no more news, so your news is being sent as a new call. If help is not needed, end the new call.",

  callsTitle: "Calls for help",
  callTitle: "Call for help",
  /** @type {(n: number, more: boolean) => string} */
  openCalls: (n, more) => (more ? `${number(n)}+ open calls` : count(n, "open call", "open calls")),
  noCalls: "No call for help has reached this phone.",
  noMatch: "No call matches.",
  unasked: "Not connected: this is still the earlier list, and not the one that you asked for.",
  /** @type {(n: number, sender: string) => string} */
  crowd: (n, sender) => `${number(n)} open calls come from one sender, ${sender}.`,
  /** @type {OfNumber} */
  setBack: (n) => `In this order, ${count(n, "of them comes", "of them come")} after other senders' calls.`,
  /** @type {OfNumber} */
  hiddenCalls: (n) => `You have hidden ${count(n, "call", "calls")}.`,
  /** @type {(calls: number, senders: number) => string} */
  crowds: (calls, senders) => `${number(calls)} open calls are from ${count(senders, "sender", "senders")}.`,
  /** @type {OfNumber} */
  comeLater: (n) => `${count(n, "of them is", "of them are")} listed later.`,
  noCrowds: "No sender here has many open calls now.",
  crowdsTitle: "Senders with many calls",
  crowdsEffect: "Such a sender may be a fault, or a shelter with many real callers. Hiding it changes only your own list.",
  hide: "Hide",
  showAll: "Show",
  /** @type {OfNumber} */
  newer: (n) => `Show ${number(n)} new`,
  /** @type {(from: number, to: number, total: number) => string} */
  range: (from, to, total) => `${number(from)}–${number(to)} of ${number(total)}`,
  newCall: "A new call for help.",
  readAll: "Read all",

  hers: {
    title: "Your SOS",
    /** @type {OfNumber} */
    coming: (n) => `${count(n, "helper says", "helpers say")} they are on the way`,
    saidResolved: "Someone says that your call is resolved. If you still need help, say so.",
    closed: "If you still need help, send SOS again.",
    disowned: "You called from another help point, or before a reset, so you can no longer add to this call or end it here. Others still have it. If you have news, send SOS again.",
    wiped: "You called from another help point, or before a reset, so you can no longer add to this call or end it here. It may have reached nobody else. If you still need help, send SOS again.",
    stillNeed: "I still need help",
    cancel: "Cancel my call",
    end: "End my call…",
    endEffect: "Ending your call closes it for everyone. If you need help again, send a new SOS.",
  },
  theirs: {
    title: "Your call for someone else",
    /** @type {OfNumber} */
    coming: (n) => `${count(n, "helper says", "helpers say")} they are going to them, not to you`,
    saidResolved: "Someone says that your call for someone else is resolved. If they still need help, say so.",
    closed: "If they still need help, call for them again.",
    disowned: "You called from another help point, or before a reset, so you can no longer add to this call or end it here. Others still have it. If you have news, call for them again.",
    wiped: "You called from another help point, or before a reset, so you can no longer add to this call or end it here. It may have reached nobody else. If they still need help, call for them again.",
    stillNeed: "They still need help",
    cancel: "Cancel this call",
    end: "End this call…",
    endEffect: "Ending this call closes it for everyone. It does not end a call of your own.",
  },
  forOther: "Sent for someone else. The name is the sender's.",
  incomplete: "Incomplete",
  someMissing: "Some messages about this call may be missing from this phone.",
  abridged: "This is only part of the call. The rest will show when Floodlight answers.",
  lost: "This call is no longer here, and crews may or may not have it. If help is still needed, call again. If not, cancel it.",
  repeated: "Earlier words, repeated in the news",
  firstMissing: "The first message of this call is missing from this phone. This is its later news.",
  mayHaveEnded: "Old: may have ended",
  checking: "Checking: may be taken or ended",
  noAnswer: "Nobody is on the way",
  /** @type {OfNumber} */
  coming: (n) => `${number(n)} on the way`,
  /** @type {OfNumber} */
  saidResolved: (n) => `${count(n, "says", "say")} resolved`,
  stillOpen: "Open",
  openAgain: "Open again",
  askedAgain: "Asked again",
  openAfterEnd: "This call is still open: it has news that was not here when you ended it. If help is not needed, end it again.",
  closeHadNotSeen: "It was closed by someone who had not seen the latest news, so it is still open.",
  /** @type {OfNumber} */
  missing: (n) => `${count(n, "message of the caller's has", "messages of the caller's have")} not reached this phone.`,
  /** @type {OfNumber} */
  unconfirmedClaims: (n) => `${number(n)} unconfirmed`,
  calledBack: "called back by the desk",
  unconfirmed: "unconfirmed: said without knowing that the call had been closed",
  twoPositions: "Two positions: open the call",
  rivals: "Ask the caller which is right. They also gave this, which may be later:",
  yourRivals: "Send an update to say which is right. Others also see this:",
  or: "or",
  via: "from",
  practice: "Practice",
  theCaller: "The caller",
  newNote: "a note",
  /** @type {OfText} */
  nowAt: (place) => `Now at: ${place}`,
  /** @type {OfText} */
  wasAt: (place) => `Was at: ${place}`,
  /** @type {OfText} */
  earlierAt: (place) => `Before the news: ${place}`,
  beforeNews: "This position is from before the latest news.",
  wordLapsed: "Answer lapsed",
  cancelled: "Cancelled by the caller",
  resolved: "The caller says help has come",
  /** @type {OfText} */
  closedBy: (name) => `Closed by ${name}`,
  stepSaved: "Saved on this phone",
  stepPassed: "Passed to another phone",
  stepNotPassed: "Not known to have left this phone",
  you: "you",
  unverified: "name not checked",
  verified: "Verified",
  notOfficial: "Not an official notice: this phone cannot verify its sender.",
  binary: "This message is not plain text. What can be read of it:",
  senderClock: "By the sender's clock",
  near: "Within 10 m",
  compass: ["north", "north-east", "east", "south-east", "south", "south-west", "west", "north-west"],
  news: "News",
  moved: "New position",
  leftPosition: "No longer at that position",
  onlyEnd: "You called from another help point, or before a reset, so you can no longer add to this call. You can still end it. If you have news, call again.",
  mayHaveMoved: "May have moved: read the call",
  endedInYourName: "Ended in your name",
  movedAway: "Moved: read the news",
  /** @type {OfText} */
  movedFrom: (place) => `Moved: read the news. The last position was ${place}.`,
  /** @type {OfText} */
  fromWhereYouWere: (time) => `from where you were (${time}):`,
  /** @type {OfText} */
  asOf: (time) => `as of ${time}:`,
  /** @type {OfText} */
  placedAt: (time) => `This position is from ${time}.`,
  /** @type {OfText} */
  placedBeforeNews: (time) => `This position is from ${time}, before the latest news.`,
  /** @type {OfNumber} */
  nowPeople: (n) => `Now ${count(n, "person", "people")}`,
  newCount: "The number of people has changed",
  firstCall: "First call",
  acts: { update: "Still needs help", cancel: "Cancelled", on_my_way: "On the way", resolved: "Says it is resolved", close: "Says it is resolved", note: "Note", withdraw: "Is not coming" },
  closedIt: "Closed the call",
  reopenedIt: "Reopened the call",
  aHelper: "A helper",
  turnedBack: "Turned back",
  unresolved: "No longer says it is resolved",
  lapsed: "lapsed: not said again in time",
  notCounted: "You no longer count as on the way. If you are going, say so again.",
  helperCalledBack: "The desk has called them back. Your call is still open.",
  helperSilent: "Has not said again that they are coming.",
  outdated: "no longer counts",
  /** @type {OfNumber} */
  earlier: (n) => `and ${count(n, "earlier answer", "earlier answers")}`,
  /** @type {OfNumber} */
  earlierUpdates: (n) => `${count(n, "earlier update is", "earlier updates are")} not shown.`,

  note: "Add a note (optional)",
  noteOrQuestion: "A note or a question (optional)",
  doNote: "Send only the note",
  doAgree: "No more help is needed: send the note",
  doHelped: "Help has come",
  doNews: "Add news…",
  doGo: "On my way",
  doStillGo: "Still on my way",
  doResolve: "Mark resolved",
  doTurnBack: "Turn back",
  doUndo: "Undo resolved",
  doClose: "Close for everyone",
  doReopen: "Reopen",
  replyEffect: "Everyone will see what you say. A note alone promises nothing.",
  noteEffect: "A note alone promises nothing.",
  changedWhileOpen: "This call changed while you were reading it.",
  gone: "This call is no longer on this phone.",
  dismiss: "Dismiss",
  ok: "OK",
  see: "See",

  alertNews: "A call that you answered has news",
  ungraded: "The desk's ranking of the danger no longer applies.",
  /** @type {(office: string, life: boolean) => string} */
  regraded: (office, life) => `${office}: ${life ? "a life is in danger" : "the danger is ranked lower"}`,
  earlierNews: "An earlier message from the caller has only now arrived.",
  alertClosed: "A call that you answered has closed",
  alertReopened: "A call that was closed is open again",
  alertResolved: "Someone else says that a call you are going to is resolved",
  alertJoined: "Someone else is also going to this call",
  alertTurnedBack: "Someone else has turned back from this call",
  alertLapsed: "Are you still on your way?",
  /** @type {OfNumber} */
  alertCount: (n) => `${number(n)} alerts`,
  alertGone: "A call that you sent or answered is no longer on this phone.",
  alertNotice: "Official notice",
  alertUpdated: "Notice updated",
  /** @type {OfNumber} */
  alertExpired: (n) => (n === 1 ? "Expired notice" : `${number(n)} expired notices`),
  alertWithdrawn: "Notice withdrawn",
  soundOn: "Changes will sound an alert, but only while this page is on the screen and the phone is not on silent.",
  soundLocked: "Alerts are silent until you tap this page.",
  noSound: "This browser cannot sound an alert. Keep an eye on this page.",
  noVibration: "This browser cannot vibrate.",

  noticeGone: "This phone no longer has that as an official notice.",
  withdrawn: "Withdrawn",
  updated: "Updated",
  /** @type {OfText} */
  noLongerSays: (text) => `It no longer says: ${text}`,
  withdrawsNotice: "Its sender withdraws an earlier notice.",
  replacedSince: "Its sender has since changed or withdrawn it.",
  expired: "Expired, by this phone's clock",
  mayStand: "This may still be in force. It has expired only if its sender's clock was right.",
  /** @type {OfText} */
  until: (time) => `Until ${time}`,
  mayBeReplaced: "This notice is old, and may have been changed or withdrawn since.",
  alsoSaid: "They have also said",
  saidBefore: "Dated before this notice",
  cancelsNotice: "Cancelled",
  wordMayEnd: "This may end part of the notice. Follow the notice unless this clearly covers you.",
  wordUnordered: "They did not say which of the two replaces the other. If in doubt, follow the safer one.",
  wordUntied: "This follows an alert that never arrived, so it may be about another notice. Only the desk sees it here.",
  strayCancel: "This cancels an alert that never arrived here.",
  alertBeside: "More about a notice",
  hasItEnded: "Has this notice ended?",
  endOrKeep: "Ending it takes it off every phone. If you keep it, it stays in force with those words beside it.",
  endNotice: "End the notice",
  keepNotice: "Keep it",
  answerUnsaved: "Your answer is not known to be saved. Look again, and answer once more.",
  partMissing: "Part of this notice has not arrived yet.",
  /** @type {OfNumber} */
  noticesInForce: (n) => `${number(n)} official notices in force`,
  /** @type {OfNumber} */
  endedNotices: (n) => count(n, "notice that has ended", "notices that have ended"),

  tellLife: "Say that a life is in danger",
  lifeTag: "LIFE",
  lifeInDanger: "life in danger",
  lessDanger: "less danger",
  untellLife: "Say that the danger has passed",
  lifeNoLonger: "No life is in danger now",
  saidLife: "The caller says that a life is in danger. The desk has ranked it lower.",
  code: "Code:",
  yourCode: "If asked, give this code:",
  /** @type {OfText} */
  stepReached: (office) => `Reached the county desk (${office})`,
  /** @type {OfText} */
  reachedEarlier: (office) => `${office} has this call, but has not said that it has the latest news.`,
  /** @type {OfText} */
  joinedTo: (code) => `The desk takes this and call ${code} for one emergency.`,
  /** @type {OfText} */
  stillNeedsHelp: (code) => `Call ${code}, which was joined to this one, is still open.`,
  /** @type {OfText} */
  parted: (code) => `Call ${code} is no longer joined to this one. It has ended, or the desk has split them.`,
  /** @type {OfText} */
  openJoined: (code) => `Open call ${code}`,
  duplicates: "Also called about this:",
  /** @type {OfNumber} */
  ago: (s) => (s < 120 ? "just now" : s < 7200 ? `${Math.floor(s / 60)} minutes ago` : s < 172800 ? `${Math.floor(s / 3600)} hours ago` : `${number(Math.floor(s / 86400))} days ago`),

  safe: {
    effect: "Anyone who searches for this name can read it, and see which help point it is from. It does not end an SOS.",
    send: "List me as safe",
    /** @type {OfText} */
    listed: (name) => `${name} is listed as safe.`,
    /** @type {OfText} */
    stillListed: (name) => `You have an open SOS, and have said that ${name} is safe. End whichever is no longer true.`,
    takeBack: "Take it back",
    real: "This is not part of the exercise: it stays listed until you take it back.",
    cannot: "It could not be taken back from here, so others may still see that name as safe.",
    said: "Said: I am safe",
    calledSince: "An SOS has come since then, under this name or from the same phone or screen. It may be somebody else’s.",
    asOf: "Each is only as new as its time. A later SOS from another place, under another name, a private one or none, is not shown here.",
    nobody: "No such name has reached this place yet. That does not mean that they are in danger.",
    more: "There are more. Write more of the name.",
    reading: "Still looking…",
  },

  seal: {
    optional: "All optional.",
    allOpen: "Anyone with Floodlight can read all of this.",
    wordsOpen: "Anyone can read these words, so that a neighbour can help.",
    /** @type {OfText} */
    wordsSealed: (county) => `Only ${county} and its crews can read these words.`,
    sealWords: "Only the county",
    openWords: "Let neighbours read them",
    hidePlace: "Hide the exact place",
    placeOpen: "Anyone can see the place, the danger and the number of people.",
    placeHidden: "Neighbours see the place only to within a kilometre. The county's crews see all of it.",
    phone: "Telephone (private)",
    private: "Private details, such as medicines or a key",
    /** @type {OfText} */
    boxes: (county) => `Only ${county} and its crews can read the name, the telephone and the private details.`,
    details: "private details",
    words: "(words for the county)",
    answer: "(private words)",
    answerSealed: "Only the caller, the county and her crews read your words.",
    answerOpen: "Anyone can read your words. Repeat no private detail.",
    sealAnswer: "Keep them private",
    states: {
      read: "Some of this is sealed, so that neighbours cannot read it.",
      closed: "Some details are sealed. The county's desks and crews can read them, and a desk opens them for whoever has the job.",
      missing: "Some sealed details of this call have not come yet.",
    },
  },

  thread: {
    title: "Messages with the desk",
    write: "Write a message",
    send: "Send",
    unsealed: "Let anyone read it (for amateur radio)",
    unsealable: "A message cannot be sealed yet, since the other side's key has not come. To send it now, tick “Let anyone read it”.",
    /** @type {OfText} */
    from: (name) => `Message from ${name}`,
    /** @type {OfText} */
    fromStranger: (name) => `Message from “${name}”, NOT ENROLLED`,
    /** @type {OfNumber} */
    earlier: (n) => `(${count(n, "earlier message is", "earlier messages are")} unread too.)`,
    unsent: "Not sent yet",
    stale: "This message waited for 15 minutes, and may not have been sent. If it is still true, send it again.",
    noReceipt: "not known to have arrived",
    /** @type {OfText} */
    received: (time) => `arrived ${time}, not read yet`,
    /** @type {OfText} */
    atStation: (time) => `at its station ${time}, not read yet`,
    /** @type {OfText} */
    read: (time) => `read ${time}`,
    open: "not sealed",
    locked: "Sealed, and the key has not come here. If that lasts, ask for it to be sent again.",
    notEnrolled: "Not enrolled. The desk does not know who is writing, and gets no sound for these messages.",
    revoked: "Revoked. The desk no longer trusts these messages, and cannot answer.",
    none: "No messages yet. Nobody else can read them.",
    more: "Show earlier messages",
    inside: "People inside",
    count: "Tell the desk",
    /** @type {(n: number, time: string) => string} */
    counted: (n, time) => `${number(n)}, as of ${time}`,
    uncounted: "Not saved. Try again.",
    log: "Print the log",
  },

  enrol: {
    title: "Enrol and revoke",
    ownTitle: "Enrolment",
    roles: { desk: "desk", crew: "crew", station: "station", volunteer: "volunteer", sheet: "crew", neighbour: "a neighbour", revoked: "revoked" },
    /** @type {(name: string, role: string, by: string) => string} */
    member: (name, role, by) => `${name}, ${role} of ${by}`,
    /** @type {OfText} */
    crewOf: (station) => `A crew of ${station}`,
    /** @type {OfText} */
    youAre: (who) => `Others see you as: ✓ ${who}`,
    own: {
      neighbour: "You are not enrolled, so others see you as a neighbour. You can still help. To be enrolled, show this code to the county desk.",
      revoked: "The county has revoked this phone, so its answers no longer count. Ask the desk. You can still call for help.",
    },
    guest: {
      neighbour: "This help point is not enrolled, so others see its crews as neighbours. You can still help.",
      revoked: "The county has revoked this help point, so its crews' answers no longer count. Ask the desk. You can still call for help.",
    },
    notEnrolled: "Not enrolled: tap Crew",
    stillWaiting: "Others see your answer as a neighbour's, so this call still waits for a crew.",
    /** @type {OfNumber} */
    onlyNeighbours: (n) => `No crew yet · ${count(n, "neighbour", "neighbours")} on the way`,
    neighbourGoes: "On the way, as a neighbour",
    neighbourResolves: "Says it is resolved, but no crew has",
    labels: { code: "The code on their screen", name: "Their name, such as Boat 7", role: "Enrol them as" },
    offers: { crew: "A county crew, which reads every call", volunteer: "A volunteer, who reads only its own jobs", station: "A station", enrols: "A station that may enrol volunteers" },
    scan: "Scan",
    stopScan: "Stop",
    noCamera: "There is no camera that this page may use. Type the code, or scan it with the phone’s own camera app, copy it, and paste it here.",
    wrongCode: "That code has a mistake in it. Compare it with their screen.",
    unsure: "It is not known to have been saved. Try again.",
    effect: "Their “on my way” will then keep a call from the other crews. Take the code only from a screen in front of you, or a voice that you know.",
    enrol: "Enrol",
    again: "Enrol again",
    againEffect: "That code has been revoked. If you enrol it again, all that it has said since counts too.",
    /** @type {OfText} */
    enrolled: (name) => `${name} is enrolled.`,
    revoke: "Revoke",
    /** @type {OfText} */
    askRevoke: (name) => `Revoke ${name}?`,
    revokeEffect: "Its word stops counting, and its open jobs go back to waiting. The rescues that it has reported stand.",
    stationEffect: "The same goes for its sheet's crews and its volunteers. Its guests can still call for help.",
    doubt: "Revoke, and doubt its reports",
    doubtEffect: "If you doubt its reports, the calls that it says are resolved wait again too, and so do those that a station's guests have ended.",
    /** @type {OfText} */
    revoked: (name) => `${name} is revoked.`,
  },

  crew: {
    title: "Crew",
    effect: "While you are signed on, the desk can give you jobs. Anyone with Floodlight can read your name and position.",
    signOn: "Sign on",
    signOff: "Sign off",
    /** @type {OfText} */
    onDuty: (name) => `On duty: ${name}`,
    /** @type {OfText} */
    given: (code) => `A job for you: call ${code}`,
    /** @type {OfText} */
    takenBack: (code) => `Call ${code} is no longer your job`,
    /** @type {OfText} */
    from: (office) => `Your job, from ${office}`,
    jobs: "Your jobs",
    nameInUse: "A crew of this name is on duty already. If that is you at another help point, your jobs stay there. Use another name here, and tell the desk.",
    closed: "A call that you were given has closed",
    turnBack: "If you had said that you were going, open the call and turn back.",
    /** @type {OfText} */
    unknown: (code) => `This help point no longer has your job ${code}`,
    askDesk: "No desk is known to have taken it back. Ask the desk before you turn back.",
    /** @type {OfText} */
    givenUp: (code) => `Your signing off has told the desk that you are not coming to call ${code}`,
    unlocated: "The browser does not allow your position to be found.",
    leaving: "If you sign off, the desk and the callers are told that you are not coming.",
    answer: "New job: open it to answer",
    accept: "Accept: on my way",
    decline: "Decline",
    /** @type {OfText} */
    asOf: (time) => `These jobs are as they were at ${time}, and may have changed.`,
    fragile: "This browser cannot open the page again out of reach. Do not reload it there. Each job that you accept is also offered as a download, which opens anywhere.",
  },

  map: {
    zoomIn: "Zoom in",
    zoomOut: "Zoom out",
    showAll: "Show everything",
    cut: "CUT:",
    key: "▲ life in danger · ● call · ○ help on the way · ◆ crew · ■ station · grey: moved, or practice",
    noFile: "No map file here: only a grid.",
    incomplete: "Part of the map did not load.",
    failed: "The map did not load. Once this page is connected, reload it.",
    old: "These pins may be out of date.",
    /** @type {(shown: number, all: number) => string} */
    mostUrgent: (shown, all) => `The ${number(shown)} most urgent of ${number(all)} calls. Zoom in for the rest.`,
  },

  exercise: {
    /** @type {OfText} */
    running: (by) => `Exercise by ${by}: SOS is for practice.`,
    /** @type {OfText} */
    yoursIsReal: (by) => `Exercise by ${by}. Your own call is real.`,
    startTitle: "Start an exercise",
    about: "What to tell everyone (optional)",
    startEffect: "For 4 hours, or until you end it, the SOS button on every page makes a practice call. Every page also offers a real SOS.",
    start: "Start the exercise",
    started: "The exercise has started.",
    endTitle: "End the exercise",
    /** @type {OfNumber} */
    closes: (n) => (n === 0 ? "There is no practice call to close." : `Ending it closes ${count(n, "practice call", "practice calls")} for everyone.`),
    /** @type {OfNumber} */
    kept: (n) => `You are keeping ${number(n)} open.`,
    /** @type {OfNumber} */
    more: (n) => `Show more of ${count(n, "earlier call", "earlier calls")}`,
    endEffect: "Real calls stay open. So does a practice call that comes or has news after this list was made. You can reopen the others here.",
    keep: "Keep open",
    /** @type {OfNumber} */
    end: (n) => `End it, and close ${count(n, "call", "calls")}`,
    /** @type {OfNumber} */
    undo: (n) => `Undo: reopen ${count(n, "call", "calls")}`,
    notice: "EXERCISE. This is practice. If you really need help, send a real SOS.",
    note: "The exercise has ended.",
    leftOver: "The exercise has ended, and your next SOS is real. If the words in your form were practice, delete them.",
    working: "Working…",
    /** @type {OfNumber} */
    ended: (n) => `Closed ${count(n, "call", "calls")}.`,
    /** @type {OfNumber} */
    undone: (n) => `Reopened ${count(n, "call", "calls")}.`,
    failed: "That did not finish. Open the exercise again to see what is left.",
  },

  /** For a reader whose phone only shows the page of someone else's computer. */
  guest: {
    stepSaved: "Saved at this help point",
    stepNotPassed: "Not known to have left this help point",
    /** @type {OfText} */
    saved: (label) => `${label} is saved at this help point.`,
    aloneNotice: "This help point can reach no other phone. What you send waits there, and goes out when it can.",
    diskNotice: "This help point's storage is full. Tell the staff: until then messages may not be saved.",
  },
};
