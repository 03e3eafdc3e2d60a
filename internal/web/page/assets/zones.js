// What the phone's time zone says about the half of the Earth that it is in.

/** The last names of the zones whose city is south of the equator, by the tz database's zone.tab, but for Australia's and Antarctica's. */
const southern = `Antananarivo Apia Araguaina Asuncion Auckland Bahia Belem Blantyre Bougainville Brazzaville Buenos_Aires Bujumbura Campo_Grande Catamarca
  Chagos Chatham Christmas Cocos Comoro Cordoba Coyhaique Cuiaba Dar_es_Salaam Dili Easter Efate Eirunepe Enderbury Fakaofo Fiji Fortaleza
  Funafuti Gaborone Galapagos Gambier Guadalcanal Guayaquil Harare Jakarta Jayapura Johannesburg Jujuy Kanton Kerguelen Kigali Kinshasa La_Paz
  La_Rioja Lima Luanda Lubumbashi Lusaka Maceio Mahe Makassar Manaus Maputo Marquesas Maseru Mauritius Mayotte Mbabane Mendoza Montevideo
  Nairobi Nauru Niue Norfolk Noronha Noumea Pago_Pago Pitcairn Pontianak Port_Moresby Porto_Velho Punta_Arenas Rarotonga Recife Reunion
  Rio_Branco Rio_Gallegos Salta San_Juan San_Luis Santarem Santiago Sao_Paulo South_Georgia St_Helena Stanley Tahiti Tongatapu Tucuman Ushuaia
  Wallis Windhoek`.split(/\s+/);

export function zoneIsSouthern() {
  const names = (Intl.DateTimeFormat().resolvedOptions().timeZone ?? "").split("/");
  return ["Australia", "Antarctica"].includes(names[0] ?? "") || southern.includes(names.pop() ?? "");
}

/** @returns {number} the longitude at which its clocks would be right by the sun */
export const zoneLongitude = () => -new Date().getTimezoneOffset() / 4;
