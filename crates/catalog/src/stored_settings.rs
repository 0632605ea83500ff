//! Stores `ComputeSettings` by field name, as JSON, so that adding or removing an optional setting
//! does not change the positional format of the record. A renamed field needs `#[serde(alias)]`.

use serde::{Deserialize, Deserializer, Serializer, de, ser};
use types::ComputeSettings;

pub fn serialize<S: Serializer>(
    settings: &ComputeSettings,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&serde_json::to_string(settings).map_err(ser::Error::custom)?)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<ComputeSettings, D::Error> {
    serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_settings_with_missing_and_unknown_fields() {
        let bytes = postcard::to_stdvec(r#"{"removed_setting":1,"max_connections":7}"#).unwrap();
        let settings = deserialize(&mut postcard::Deserializer::from_bytes(&bytes));
        let expected = ComputeSettings {
            max_connections: Some(7),
            ..Default::default()
        };
        assert_eq!(settings, Ok(expected));
    }
}
