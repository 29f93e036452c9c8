//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677).
//!
//! The server knows only a verifier, from which the password cannot be recovered. Under TLS the
//! client may also sign the certificate that it was shown, and so find out if that is not ours.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

const MECHANISM: &str = "SCRAM-SHA-256";
const BOUND_HEADER: &str = "p=tls-server-end-point,,";
const KEY_BYTES: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    Malformed,
    /// The client saw another certificate, or was kept from seeing that it could bind to ours.
    Intercepted,
    WrongPassword,
}

pub fn mechanisms(binding: Option<&[u8]>) -> Vec<String> {
    binding.map(|_| format!("{MECHANISM}-PLUS")).into_iter().chain([MECHANISM.into()]).collect()
}

pub struct Verifier {
    iterations: u32,
    /// In base 64, which is how it is both kept and sent.
    salt: String,
    stored_key: [u8; KEY_BYTES],
    server_key: [u8; KEY_BYTES],
}

impl Verifier {
    /// Reads PostgreSQL's form: `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    pub fn parse(text: &str) -> Option<Verifier> {
        let (recipe, keys) = text.strip_prefix(MECHANISM)?.strip_prefix('$')?.split_once('$')?;
        let (iterations, salt) = recipe.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Verifier {
            iterations: iterations.parse().ok()?,
            salt: salt.to_owned(),
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// Takes the client's first message. `entropy` makes the exchange impossible to replay.
    pub fn challenge(
        &self,
        client_first: &[u8],
        binding: Option<&[u8]>,
        entropy: &[u8],
    ) -> Result<Challenge, Refusal> {
        let message = str::from_utf8(client_first).map_err(|_| Refusal::Malformed)?;
        let (header, bare) = message.split_at(message.find(",,").ok_or(Refusal::Malformed)? + 2);
        let channel = match (header, binding) {
            (BOUND_HEADER, Some(binding)) => [header.as_bytes(), binding].concat(),
            ("n,,", _) | ("y,,", None) => header.into(),
            ("y,,", Some(_)) => return Err(Refusal::Intercepted),
            _ => return Err(Refusal::Malformed),
        };
        // The name inside is ignored, as in PostgreSQL: the startup message has already given it.
        let client_nonce = bare.split(',').nth(1).and_then(|field| field.strip_prefix("r="));
        let client_nonce =
            client_nonce.filter(|_| bare.starts_with("n=")).ok_or(Refusal::Malformed)?;
        let nonce = format!("{client_nonce}{}", BASE64.encode(entropy));
        Ok(Challenge {
            server_first: format!("r={nonce},s={},i={}", self.salt, self.iterations),
            client_first_bare: bare.to_owned(),
            channel: format!("c={},", BASE64.encode(channel)),
            nonce: format!("r={nonce}"),
        })
    }
}

pub struct Challenge {
    pub server_first: String,
    client_first_bare: String,
    /// What the client's last message must repeat, in this order.
    channel: String,
    nonce: String,
}

impl Challenge {
    /// Checks the client's proof, and returns the server's own. Any verifier with the salt that the
    /// client was told will do.
    pub fn verify(&self, verifier: &Verifier, client_final: &[u8]) -> Result<String, Refusal> {
        let message = str::from_utf8(client_final).map_err(|_| Refusal::Malformed)?;
        let (signed, proof) = message.rsplit_once(",p=").ok_or(Refusal::Malformed)?;
        let mut client_key = decode_key(proof).ok_or(Refusal::Malformed)?;
        let rest = signed.strip_prefix(&self.channel).ok_or(Refusal::Intercepted)?;
        let extensions = rest.strip_prefix(&self.nonce).ok_or(Refusal::Malformed)?;
        if !extensions.is_empty() && !extensions.starts_with(',') {
            return Err(Refusal::Malformed);
        }
        let transcript = format!("{},{},{signed}", self.client_first_bare, self.server_first);
        let sign = |key| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), transcript.as_bytes());
        for (byte, mask) in client_key.iter_mut().zip(sign(&verifier.stored_key).as_ref()) {
            *byte ^= mask;
        }
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        if !bool::from(stored_key.as_ref().ct_eq(&verifier.stored_key)) {
            return Err(Refusal::WrongPassword);
        }
        Ok(format!("v={}", BASE64.encode(sign(&verifier.server_key))))
    }
}

fn decode_key(text: &str) -> Option<[u8; KEY_BYTES]> {
    BASE64.decode(text).ok()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pencil() -> Verifier {
        let verifier = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$\
            WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=";
        Verifier::parse(verifier).unwrap()
    }

    /// The exchange of RFC 7677.
    fn challenge() -> Challenge {
        challenge_to("n,,", None).unwrap()
    }

    fn challenge_to(header: &str, binding: Option<&[u8]>) -> Result<Challenge, Refusal> {
        let first = format!("{header}n=user,r={NONCE}");
        let mut challenge = pencil().challenge(first.as_bytes(), binding, &[])?;
        challenge.client_first_bare = "n=user,r=rOprNGfwEbeRWgbNEkqO".into();
        Ok(challenge)
    }

    const NONCE: &str = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const PROOF: &str = "dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    #[test]
    fn the_right_proof_earns_the_servers() {
        let reply = challenge().verify(&pencil(), format!("c=biws,r={NONCE},p={PROOF}").as_bytes());
        assert_eq!(reply.unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_login_that_was_relayed_from_under_another_certificate_is_refused() {
        let theirs = BASE64.encode(format!("{BOUND_HEADER}theirs"));
        let relayed = format!("c={theirs},r={NONCE},p={PROOF}");
        let challenge = challenge_to(BOUND_HEADER, Some(b"ours")).unwrap();
        assert_eq!(challenge.verify(&pencil(), relayed.as_bytes()), Err(Refusal::Intercepted));
        assert_eq!(challenge_to("y,,", Some(b"ours")).err(), Some(Refusal::Intercepted));
    }

    #[test]
    fn a_wrong_proof_or_a_replayed_one_is_refused() {
        let wrong = format!("c=biws,r={NONCE},p={}", PROOF.replace('d', "e"));
        assert_eq!(challenge().verify(&pencil(), wrong.as_bytes()), Err(Refusal::WrongPassword));
        let replayed = format!("c=biws,r={NONCE}x,p={PROOF}");
        assert_eq!(challenge().verify(&pencil(), replayed.as_bytes()), Err(Refusal::Malformed));
    }
}
