//! Pays through a default devnet's gateway: `pay KEY_FILE RECIPIENT AMOUNT`.

use rubicon_client::{Address, Client, DEFAULT_API_URL, read_key_file};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [key_file, recipient, amount] = &arguments[..] else {
        return Err("usage: pay KEY_FILE RECIPIENT AMOUNT".into());
    };
    let key = read_key_file(key_file.as_ref())?;
    let recipient: Address = recipient.parse()?;
    let client = Client::connect(DEFAULT_API_URL).await?;
    let sent = client.pay(&key, recipient, amount.parse()?).await?;
    println!(
        "{} is {}",
        sent.payment.id(),
        sent.result.status().to_name()
    );
    Ok(())
}
