//! Classifies internal errors by what the caller of a request does next.

use rpc::ErrorKind;

pub(crate) fn convert_error(error: impl Into<pg_ingest::Error>) -> rpc::Error {
    use {layers::Error as Layers, pg_ingest::Error as Ingest};
    let error = error.into();
    if let Ingest::Layers(Layers::Damaged { .. }) = error {
        count_damage();
    }
    let kind = match &error {
        Ingest::Layers(Layers::BelowHorizon { .. })
        | Ingest::TimeExpired(_)
        | Ingest::TransactionExpired(_) => ErrorKind::BelowHorizon,
        Ingest::Layers(Layers::NotIngested { .. } | Layers::Unavailable(_)) => {
            ErrorKind::Unavailable
        }
        Ingest::Layers(Layers::Fenced { .. } | Layers::Closed { .. }) => ErrorKind::Superseded,
        Ingest::Layers(Layers::Damaged { .. } | Layers::Materialize { .. })
        | Ingest::InvalidRecord { .. }
        | Ingest::InvalidValue { .. } => ErrorKind::Corrupt,
        Ingest::Layers(Layers::Invalid(_)) => ErrorKind::Internal,
        Ingest::LimitExceeded(_) => ErrorKind::LimitExceeded,
        Ingest::InvalidRequest(_) => ErrorKind::InvalidRequest,
    };
    kind.with_message(error)
}

pub(crate) fn count_damage() {
    metrics::counter!("bunting_page_layer_damage_total").increment(1);
}

pub(crate) fn convert_log_error(error: log_reader::Error) -> rpc::Error {
    let kind = match error {
        log_reader::Error::Corrupt { .. } => ErrorKind::Corrupt,
        log_reader::Error::Store(_) | log_reader::Error::Missing { .. } => ErrorKind::Unavailable,
    };
    kind.with_message(error)
}
