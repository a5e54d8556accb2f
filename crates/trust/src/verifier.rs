//! Checks a server's certificate. Like curl, it accepts the trusted certificates themselves beside those that they have signed:
//! `openssl req -x509` marks a self-signed certificate as an authority's, which `webpki` refuses from a server.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use crate::Trust;

#[derive(Debug)]
pub struct Verifier {
    pub trust: Trust,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (parsed, Trust { certificates, roots }) = (certificate.try_into()?, &self.trust);
        match verify_server_cert_signed_by_trust_anchor(
            &parsed,
            roots,
            intermediates,
            now,
            self.algorithms.all,
        ) {
            // Expiry is checked before that mark and the issuer, and has errors of its own.
            Err(Error::InvalidCertificate(CertificateError::Other(_) | CertificateError::UnknownIssuer))
                if certificates.contains(certificate) => {}
            // For one that is not trusted, the mark is beside the point.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if cause.to_string().contains("CaUsedAsEndEntity") =>
            {
                return Err(CertificateError::UnknownIssuer.into());
            }
            verdict => verdict?,
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{
        BasicConstraints, Certificate, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

    use super::*;

    const IN_2030: u64 = 1_900_000_000;
    const IN_2050: u64 = 2_530_000_000;

    /// They last until 2040.
    fn settings(name: &str, is_ca: IsCa) -> CertificateParams {
        let mut settings = CertificateParams::new([name.to_owned()]).unwrap();
        settings.distinguished_name.push(DnType::CommonName, name);
        (settings.is_ca, settings.not_after) = (is_ca, date_time_ymd(2040, 1, 1));
        settings
    }

    fn authority(name: &str) -> (Certificate, Issuer<'static, KeyPair>) {
        let (settings, key) =
            (settings(name, IsCa::Ca(BasicConstraints::Unconstrained)), KeyPair::generate().unwrap());
        (settings.self_signed(&key).unwrap(), Issuer::new(settings, key))
    }

    fn check(trusted: &Certificate, shown: &Certificate, name: &str, unix_s: u64) -> Result<(), Error> {
        let trust = Trust::nothing().and_pem(trusted.pem().as_bytes()).unwrap();
        let verifier =
            Verifier { trust, algorithms: wire::crypto_provider().signature_verification_algorithms };
        let now = UnixTime::since_unix_epoch(Duration::from_secs(unix_s));
        verifier.verify_server_cert(shown.der(), &[], &name.try_into().unwrap(), &[], now).map(drop)
    }

    #[test]
    fn a_certificate_that_is_trusted_or_signed_by_one_passes_for_its_own_name_and_time() {
        let ((self_signed, _), (root, issuer)) = (authority("store"), authority("root"));
        let leaf = settings("store", IsCa::NoCa).signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();

        for (trusted, shown) in [(&self_signed, &self_signed), (&root, &leaf), (&leaf, &leaf)] {
            assert_eq!(check(trusted, shown, "store", IN_2030), Ok(()));
            assert!(check(trusted, shown, "other", IN_2030).is_err());
            assert!(check(trusted, shown, "store", IN_2050).is_err());
        }
    }

    #[test]
    fn another_with_the_same_name_is_unknown() {
        let verdict = check(&authority("store").0, &authority("store").0, "store", IN_2030);

        assert_eq!(verdict, Err(CertificateError::UnknownIssuer.into()));
    }
}
