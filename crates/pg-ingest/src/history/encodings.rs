//! The encodings in which a database stores its names.

use encoding_rs::*;

/// Stands for an encoding that has no decoder.
pub(super) static UNDECODABLE: &Encoding = X_USER_DEFINED;

/// Returns `name` as text. In `UNDECODABLE`, each byte outside ASCII becomes an escape such as `\xc4`.
pub(super) fn decode_text(name: &[u8], encoding: &'static Encoding) -> String {
    if encoding != UNDECODABLE {
        return encoding.decode_without_bom_handling(name).0.into_owned();
    }
    let format_byte = |byte: &u8| match byte {
        0x80.. => format!("\\x{byte:x}"),
        _ => char::from(*byte).into(),
    };
    name.iter().map(format_byte).collect()
}

/// Returns the encoding with the number `id` in PostgreSQL's `enum pg_enc`, or one that has all its printable characters.
/// `SQL_ASCII` counts as UTF-8.
pub(super) fn find_encoding(id: u32) -> &'static Encoding {
    match id {
        1 | 5 => EUC_JP,
        2 => GBK,
        3 => EUC_KR,
        // `EUC_TW` and `MULE_INTERNAL`.
        4 | 7 => UNDECODABLE,
        8 | 24 => WINDOWS_1252,
        9 => ISO_8859_2,
        10 => ISO_8859_3,
        11 => ISO_8859_4,
        12 | 31 => WINDOWS_1254,
        13 => ISO_8859_10,
        14 => ISO_8859_13,
        15 => ISO_8859_14,
        16 => ISO_8859_15,
        17 => ISO_8859_16,
        18 => WINDOWS_1256,
        19 => WINDOWS_1258,
        20 => IBM866,
        21 => WINDOWS_874,
        22 => KOI8_R,
        23 => WINDOWS_1251,
        25 => ISO_8859_5,
        26 => ISO_8859_6,
        27 => ISO_8859_7,
        28 => ISO_8859_8,
        29 => WINDOWS_1250,
        30 => WINDOWS_1253,
        32 => WINDOWS_1255,
        33 => WINDOWS_1257,
        34 => KOI8_U,
        _ => UTF_8,
    }
}
