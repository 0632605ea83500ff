//! Rejects a successful response to a LIST whose body is not a listing, such as a gateway's default
//! page. `object_store` would read any XML or HTML document as an empty listing.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

const LISTING_PARAMETER: &str = "list-type=2";
/// The end tag also proves that the body is complete.
const LISTING_END_TAG: &str = "</ListBucketResult>";

#[derive(Debug)]
pub(crate) struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(CheckingService(client)))
    }
}

#[derive(Debug)]
struct CheckingService(HttpClient);

#[async_trait::async_trait]
impl HttpService for CheckingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == LISTING_PARAMETER);
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let bytes = body.bytes().await?;
        if !bytes.trim_ascii_end().ends_with(LISTING_END_TAG.as_bytes()) {
            let message = format!("the response body does not end with {LISTING_END_TAG}");
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, message.into()));
        }
        Ok(HttpResponse::from_parts(parts, bytes.into()))
    }
}
