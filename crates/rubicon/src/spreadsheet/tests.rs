use rubicon_types::Currency;

use super::*;

const RECIPIENT: Address = Address([9; 32]);

fn create_currency(code: &str, decimals: u8) -> Option<Currency> {
    let code = code.into();
    Some(Currency { code, decimals })
}

fn get_currency() -> Result<Option<Currency>> {
    Ok(create_currency("EUR", 2))
}

fn parse_template(template: &str) -> Result<Vec<(usize, u64, String)>> {
    parse_with_schema(template, &PAYOUTS, get_currency()?)
}

fn parse_with_schema(
    template: &str,
    schema: &Schema,
    currency: Option<Currency>,
) -> Result<Vec<(usize, u64, String)>> {
    let text = template.replace('@', &RECIPIENT.to_string());
    let sheet = parse_sheet(text.as_bytes(), schema, &|| Ok(currency.clone()))?;
    let rows = sheet.ambiguity.map_or(Ok(sheet.rows), Err)?;
    assert!(rows.iter().all(|row| row.recipient == RECIPIENT));
    Ok(rows
        .into_iter()
        .map(|row| (row.number, row.amount, row.reference))
        .collect())
}

#[test]
fn spreadsheet_layouts_give_the_same_payout() {
    for (template, number) in [
        ("to,amount (cents),reference\n@,1500,May", 2),
        (
            "\u{feff}Address;Amount;Memo;;\r\n@;15,00 EUR;May;;\r\n;;;;\r\n",
            2,
        ),
        (
            "sep=\t\r\nPayouts\r\n\r\n name \t REFERENCE \tamount (cents)\tto\r\n\r\nAda\tMay\t1 500\t @ ",
            6,
        ),
        (
            "name,to,amount (cents),reference\n\"Ada\nLovelace\",@,1500,May",
            2,
        ),
        ("to,amount,reference\r\r\"@\",\"EUR 15.00\",\"May\"\r", 3),
    ] {
        let expected = [(number, 1500, "May".to_owned())];
        assert_eq!(parse_template(template).unwrap(), expected, "{template:?}");
    }
    assert_eq!(parse_template("@,5 EUR\n@,6 EUR").unwrap().len(), 2);
}

#[test]
fn balances_may_be_zero_and_have_comments_but_not_be_absent() {
    for (template, number, balance) in [
        ("address,balance\r\n# treasury, \"main\r\n@, 7\n", 3, 7),
        ("customer,address,balance\n#1042,@,200", 2, 200),
        ("#,address,balance\n1,@,200", 2, 200),
        ("# reserved\n@,0", 2, 0),
        (
            "\u{feff}Balance;Memo;Address\r\n1 500;unused;@\r\n;;\r\n",
            2,
            1500,
        ),
    ] {
        let expected = [(number, balance, String::new())];
        assert_eq!(
            parse_with_schema(template, &BALANCES, None).unwrap(),
            expected,
            "{template:?}"
        );
    }
    for (template, expected) in [
        ("@,7\n@,-1", "row 2"),
        (
            "address,balance,note\n@,250,000",
            "row 2: \"250,000\" could be one",
        ),
        ("address,balance\n@,1\n# @,2", "row 3"),
        ("address,balance\n", "no rows"),
        ("", "address and balance"),
    ] {
        let message = parse_with_schema(template, &BALANCES, None)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{template:?}: {message}");
    }
}

#[test]
fn utf16_with_byte_order_mark_is_decoded() {
    let text = format!("\u{feff}to\tamount\treference\r\n{RECIPIENT}\t9\tZoë\r\n");
    let bytes: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(
        parse_sheet(&bytes, &PAYOUTS, &get_currency).unwrap().rows[0].reference,
        "Zoë"
    );
}

#[test]
fn ambiguous_or_invalid_files_name_the_cause() {
    for (template, expected) in [
        (
            "to,amount\n@,5\n@,\"1,234\"",
            "row 3: amount \"1,234\" could be a fraction",
        ),
        (
            "to,amount\n@,\"1,500.00\"",
            "currency units or smallest units",
        ),
        ("to,amount,note\n@,12,50 EUR", "could be one"),
        ("to,amount,note\n@,EUR 1,500", "could be one"),
        ("to,amount,note\n@,EUR 12,5", "could be one"),
        ("to,amount,note\n@,EUR 1,0015", "could be one"),
        ("to,amount,note\n@,1000,500 EUR", "could be one"),
        ("to,amount,note\n@,12,50 eur", "could be one"),
        ("to,amount,note\n@,12,50 €", "could be one"),
        ("to,amount,note\n@,12,5$", "could be one"),
        ("to,amount\n@,1.000", "could be a fraction"),
        ("to,amount\n@,12.50", "expected a whole number"),
        ("to,amount\n@,1.2E+15", "may have been rounded"),
        ("to,amount,name\n@,5,\"Ada\n@,6,Bob", "unclosed quote"),
        ("to,amount\n@,5\nTotal,5", "Delete totals"),
        ("to,amount\n@,-5", "expected a whole number"),
        ("to,amount\n@,0", "expected a whole number"),
        ("to,amount\n@,1,000", "found 3 cells"),
        ("to,amount,reference\n@,5,\n@,1,000,", "found 4 cells"),
        ("to,amount\n@x,5", "checksum"),
        ("@x,5\n@,6", "row 1"),
        (
            "@,5,May\nto,amount,reference\n@,6,June",
            "expected a CSV header",
        ),
        ("Ada,@,5\nname,to,amount\nZoe,@,6", "expected a CSV header"),
        ("Paid from,@\nto,amount\n@,5", "row 1 has an address"),
        ("to,amount,\"note\n@,5,\"\n@,6,", "row 1 has an address"),
        ("to,amount,reference\n@,1,700.00,", "row 2: found 4 cells"),
        (
            "to,invoice,amount,note\n@,1,2,5000,",
            "row 2: found 5 cells",
        ),
        (
            "to,amount,reference\n@,1,700.00",
            "row 2: \"1,700.00\" could be one",
        ),
        (
            "to,amount,reference\n@,12,50",
            "row 2: \"12,50\" could be one",
        ),
        (
            "to,amount,note\n@,1,500 EUR",
            "row 2: \"1,500 EUR\" could be one",
        ),
        (
            "to,amount,reference\n@,5,7\n@,6\n@,1,500",
            "row 4: \"1,500\" could be one",
        ),
        ("to,amount,note\n@,100,\"\n@,200,\"", "row 2: a quoted cell"),
        (
            "name,to,amount\n\"Ada,@,5\nBob\",@,6",
            "row 2: a quoted cell",
        ),
        ("to,address,amount\n@,@,5", "mean the same"),
        ("to,amount\n", "no rows below its header"),
    ] {
        let message = parse_template(template).unwrap_err().to_string();
        assert!(message.contains(expected), "{template:?}: {message}");
    }
}

#[test]
fn numeric_references_are_read_when_they_cannot_be_part_of_the_amounts() {
    for template in [
        "to,amount,reference\n@,250,\"101\"",
        "to,amount,reference\n@, 250, 101",
        "to;amount;reference\n@;250;101",
        "amount,reference,to\n250,101,@",
    ] {
        let rows = parse_with_schema(template, &PAYOUTS, None).unwrap();
        assert_eq!(rows[0], (2, 250, "101".to_owned()), "{template:?}");
    }
}

#[test]
fn text_references_may_start_with_digits() {
    for reference in ["12 May", "5 months", "2027-05", "2027/17", "15th", "12月"] {
        let rows =
            parse_template(&format!("to,amount (cents),reference\n@,250,{reference}")).unwrap();
        assert_eq!(rows, [(2, 250, reference.to_owned())]);
    }
}

#[test]
fn notes_hash_covers_titles_and_other_columns_but_not_formatting() {
    let hash_notes = |template: &str| {
        let text = template.replace('@', &RECIPIENT.to_string());
        parse_sheet(text.as_bytes(), &PAYOUTS, &get_currency)
            .unwrap()
            .notes_hash
    };
    let original = hash_notes("2027\nperiod,to,amount\nMay,@,1000");
    assert_eq!(
        original,
        hash_notes("2027;;\r\n\r\nperiod;to;amount\r\n\"May\";@;1 000\r\n")
    );
    assert_eq!(
        original,
        hash_notes("2027\nperiod,to,amount (smallest units)\nMay,@,1000")
    );
    assert_ne!(original, hash_notes("2027\nperiod,to,amount\nJune,@,1000"));
    assert_ne!(original, hash_notes("2028\nperiod,to,amount\nMay,@,1000"));
}

#[test]
fn recipient_that_anyone_can_sign_for_is_refused() {
    for schema in [&PAYOUTS, &BALANCES] {
        let error =
            parse_with_schema(&format!("@,5\n{},5", Address([0; 32])), schema, None).unwrap_err();
        assert!(error.to_string().contains("row 2"), "{error}");
    }
}

#[test]
fn amounts_are_in_currency_units_only_with_the_code() {
    for (text, expected) in [
        ("1500", Ok(1500)),
        ("1,500,000", Ok(1_500_000)),
        ("15 EUR", Ok(1500)),
        ("0.5eur", Ok(50)),
        ("1,500.00 EUR", Ok(150_000)),
        ("EUR 1.500,25", Ok(150_025)),
        ("184467440737095516.15 EUR", Ok(u64::MAX)),
        ("184467440737095516.16 EUR", Err("expected a whole number")),
        ("1500.0", Err("currency units or smallest units")),
        ("1,500 EUR", Err("could be a fraction")),
        ("1.2345 EUR", Err("more than 2 decimals")),
        ("15 USD", Err("the chain's currency is EUR")),
        ("0.00 EUR", Err("expected a whole number")),
        ("-1 EUR", Err("expected a whole number")),
        ("1.2.3 EUR", Err("expected a whole number")),
        ("EUR 5 EUR", Err("expected a whole number")),
        ("EUR", Err("expected a whole number")),
    ] {
        match (parse_amount(text, 1, &get_currency), expected) {
            (Err(error), Err(cause)) => assert!(error.to_string().contains(cause), "{error}"),
            (actual, _) => assert_eq!(actual.ok(), expected.ok(), "{text}"),
        }
    }
}

#[test]
fn declared_unit_applies_to_plain_amounts() {
    for (template, expected) in [
        ("to,amount,currency\n@,1500,EUR\n@,0.5,eur", [150_000, 50]),
        (
            "Currency Code;to;amount\nEUR;@;1.500,00\n;@;2 EUR",
            [150_000, 200],
        ),
        ("to,Amount (EUR)\n@,1500\n@,20.50 EUR", [150_000, 2050]),
        (
            "Incentives\nto,amount (EUR),concurrency\n@,1500,high\n@,20,low",
            [150_000, 2000],
        ),
        ("to,amount_eur,ccy\n@,1500,EUR\n@,20,", [150_000, 2000]),
        (
            "to,amount in cents,currency\n@,1500,EUR\n@,20,EUR",
            [1500, 20],
        ),
        (
            "Payouts in EUR\nto,amount (smallest units)\n@,1500\n@,20 EUR",
            [1500, 2000],
        ),
        (
            "MAY 2027\nto,amount (cents),name,team\n@,1500,Bob,ENG\n@,20,Bob,OPS",
            [1500, 20],
        ),
    ] {
        let rows = parse_template(template).unwrap();
        assert_eq!([rows[0].1, rows[1].1], expected, "{template:?}");
    }
}

#[test]
fn foreign_mixed_or_implied_unit_is_refused() {
    for (template, expected) in [
        ("to,amount,currency\n@,1500,EUR", "no amount with decimals"),
        ("to,amount,currency\n@,1500,JPY", "row 2: the row is in JPY"),
        (
            "to,amount,currency\n@,15.00 EUR,USD",
            "row 2: the row is in USD",
        ),
        (
            "to,amount (cents),currency\n@,15,USD",
            "row 2: the row is in USD",
        ),
        (
            "to,amount,currency\n@,1.50,EUR\n@,20,",
            "row 3: the currency is empty",
        ),
        ("to,amount (USD)\n@,15", "\"amount (USD)\" is in USD"),
        ("to,amount（USD）\n@,15", "is in USD;"),
        ("to,amount\n@,NaN", "amount is \"NaN\"; expected"),
        ("to,amount (EUR thousands)\n@,15", "is in EUR thousands"),
        ("to,amount (EUR),amount (USD)\n@,1,2", "mean the same"),
        (
            "to,amount\n@,1500.50 EUR\n@,2000",
            "because row 2 has \"1500.50 EUR\"",
        ),
        ("All amounts in EUR\nto,amount\n@,20", "row 1 names EUR"),
        (
            "All amounts in cents\nto,amount (EUR)\n@,20",
            "row 1 names cents",
        ),
        (
            "In Minor Units\nto,amount,currency\n@,20.00,EUR",
            "row 1 names minor units",
        ),
        ("to,amount (EUR),unit\n@,20,Cents", "row 2 names cents"),
        ("to,amount (EUR),all in cents\n@,20,", "row 1 names cents"),
        (
            "Amounts in Cent\nto,amount (EUR)\n@,20",
            "row 1 names in cent",
        ),
        (
            "minor  units\nto,amount (EUR)\n@,20",
            "row 1 names minor units",
        ),
        ("Payroll (€)\nto,amount\n@,20", "row 1 names €"),
        ("to,amount,unit\n@,20,usd\n@,5,JPY", "row 2 names usd"),
        ("to,amount,\n@,20,Ada\n@,5,Eur", "row 3 names Eur"),
    ] {
        let message = parse_template(template).unwrap_err().to_string();
        assert!(message.contains(expected), "{template:?}: {message}");
    }
}

#[test]
fn ambiguous_file_has_the_rows_that_an_earlier_release_paid() {
    let text = format!("to,amount,currency\n{RECIPIENT},1500,EUR");
    let sheet = parse_sheet(text.as_bytes(), &PAYOUTS, &get_currency).unwrap();
    assert!(sheet.ambiguity.is_some());
    assert_eq!(sheet.rows[0].amount, 1500);
}

#[test]
fn unreachable_api_makes_no_row_invalid() {
    let text = format!("to,amount\n{RECIPIENT},5 EUR");
    let error =
        parse_sheet(text.as_bytes(), &PAYOUTS, &|| bail!("cannot reach the API")).unwrap_err();
    assert_eq!(
        format!("{error:#}"),
        "an amount in currency units needs the chain's currency: cannot reach the API"
    );
}

#[test]
fn point_is_the_decimal_mark_of_a_currency_with_three_decimals() {
    let get_currency = || Ok(create_currency("KWD", 3));
    for (text, expected) in [
        ("0.750 KWD", Some(750)),
        ("0,750 KWD", Some(750)),
        ("12.500 KWD", Some(12_500)),
        ("1,250.000 KWD", Some(1_250_000)),
        ("1.250,000 KWD", Some(1_250_000)),
        ("12,500 KWD", None),
        ("1.250.000 KWD", None),
        ("12.500", None),
    ] {
        assert_eq!(
            parse_amount(text, 1, &get_currency).ok(),
            expected,
            "{text}"
        );
    }
}

/// Checks that each template is refused with its text on a chain with `currency`.
fn assert_refusals(currency: Option<Currency>, cases: &[(&str, &str)]) {
    for (template, expected) in cases {
        let outcome = parse_with_schema(template, &PAYOUTS, currency.clone());
        let message = outcome.expect_err(template).to_string();
        assert!(message.contains(expected), "{template:?}: {message}");
    }
}

#[test]
fn unit_is_required_exactly_if_the_chain_has_two() {
    for template in ["to,amount\n@,1500", "@,1500"] {
        assert_refusals(
            create_currency("EUR", 2),
            &[(template, "\"amount (EUR)\" or")],
        );
        for currency in [None, create_currency("JPY", 0)] {
            assert_eq!(
                parse_with_schema(template, &PAYOUTS, currency).unwrap()[0].1,
                1500
            );
        }
    }
}

#[test]
fn foreign_currency_is_refused_whatever_the_header_declares() {
    assert_refusals(
        create_currency("USD", 2),
        &[
            (
                "to,amount (minor units),PayoutCurrency\n@,4500,JPY",
                "row 2 names JPY",
            ),
            (
                "to,amount (cents),PayoutCurrency\n@,4500,BTC",
                "row 2 names BTC",
            ),
            (
                "to,amount (cents),unit\n@,1,USD\n@,2,JPY",
                "row 3 names JPY",
            ),
            (
                "Payroll in EUR\nto,amount (cents)\n@,300000",
                "row 1 names EUR",
            ),
            ("Payroll in €\nto,amount (USD)\n@,3000", "row 1 names €"),
            ("Payroll in C$\nto,amount\n@,3000 USD", "row 1 names C$"),
        ],
    );
}

#[test]
fn named_subunit_must_be_the_smallest_unit() {
    for decimals in [0, 6] {
        let cases = [
            "to,amount (cents)\n@,1500",
            "to,amount (minor units)\n@,1500",
        ];
        assert_refusals(
            create_currency("USD", decimals),
            &cases.map(|template| (template, "implies 2 decimals")),
        );
    }
}

#[test]
fn columns_and_rows_with_two_readings_are_refused() {
    assert_refusals(
        create_currency("USD", 2),
        &[
            (
                "to,amount (USD),id,memo\n@,900,1041,May\n@,1,500,1042",
                "row 3: \"1,500\" could be one",
            ),
            (
                "to,amount,amount (cents)\n@,3 USD,300",
                "could both be the amount",
            ),
            (
                "to,amount (USD),reference\n@,1250,5",
                "\"1250,5\" could be one",
            ),
            (
                "to,gross,amount (USD),memo\n@,1,500,1200",
                "\"1,500\" could be one",
            ),
        ],
    );
}

#[test]
fn broken_quotes_are_refused() {
    assert_refusals(
        None,
        &[
            ("to,amount\n\"@\",\"25", "row 2: a quote is not closed"),
            (
                "to,amount\n@,\"12\"50",
                "row 2: \"50\" follows a closing quote",
            ),
            ("to;amount;memo\n@;5;\"May\"\"\nTotal;5", "not closed"),
        ],
    );
}

#[test]
fn undecodable_text_is_refused() {
    let row = format!("\nto;amount (cents)\n{RECIPIENT};3000");
    let bytes = [b"Payroll in \x80", row.as_bytes()].concat();
    let error = parse_sheet(&bytes, &PAYOUTS, &get_currency)
        .unwrap()
        .ambiguity;
    assert!(error.unwrap().to_string().contains("row 1 is not UTF-8"));
}

#[test]
fn unreachable_api_skips_no_unit_check() {
    let text = format!("Salaries in USDC\nto,amount\n{RECIPIENT},3000");
    let sheet = parse_sheet(text.as_bytes(), &PAYOUTS, &|| bail!("timed out")).unwrap();
    assert!(sheet.ambiguity.unwrap().is::<UncheckedUnits>());
}

#[test]
fn files_with_one_reading_are_accepted() {
    for template in [
        "ALL STAFF, in US$\nto,amount (USD),name\n@,250,bob",
        "to,amount (USD),id\n@,250,1041",
        "to,amount (cents),id\n@,25000,10\n@,25000,9",
        "to,amount (USD),id\n@,250.00,101",
        "to,amount,id\n@,250 USD,101",
        "to,id,amount (USD),memo\n@,7,250,Invoice 12",
        "to,amount (USD),memo\n\"@\",\"250\" ,\"a \"\"b\"\", c\"\r\n",
        "to,amount (USD),memo,note\n@,250,5\" disk,\"\"",
        "to,amount (minor units),PayoutCurrency,CurrencyRate\n@,25000,usd,1.0",
    ] {
        let rows = parse_with_schema(template, &PAYOUTS, create_currency("USD", 2));
        assert_eq!(rows.expect(template)[0].1, 25_000, "{template:?}");
    }
}

#[test]
fn currencies_commas_and_amount_columns_are_found_in_any_spelling() {
    assert_refusals(
        create_currency("USD", 2),
        &[
            (
                "to,amount (USD),payoutCurrency\n@,150000,jpy",
                "row 2 names jpy",
            ),
            (
                "to,amount (USD),code\n@,15,Usd\n@,15,Eur",
                "row 3 names Eur",
            ),
            (
                "to,amount (cents),unit\n@,15,EUR\n@,16,n/a",
                "row 2 names EUR",
            ),
            (
                "to,amount (cents),asset\n@,15,USD\n@,16,BTC",
                "row 3 names BTC",
            ),
            (
                "to,memo,amount (USD),note\n@,May, 2026,250.00",
                "\"May, 2026\" could be one",
            ),
            (
                "to,amount (USD),net amount\n@,15.00,12.00",
                "could both be the amount",
            ),
            (
                "to,Amount,AmountDue\n@,15 USD,12 USD",
                "could both be the amount",
            ),
        ],
    );
}

fn parse_columns(names: &str, cells: &str) -> Result<(String, Vec<String>)> {
    let text = format!("to,amount (EUR),{names}\n{RECIPIENT},1.50,{cells}");
    let mut sheet = parse_sheet(text.as_bytes(), &PAYOUTS, &get_currency)?;
    Ok((sheet.rows.remove(0).reference, sheet.ignored_columns))
}

#[test]
fn column_that_plainly_holds_the_reference_is_read() {
    for name in [
        "Payment reference",
        "payment_ref",
        "paymentReference",
        "Payment\u{a0}Reference *",
        "Ref.",
        "Reference No.",
        "Reference (optional)",
        "Beneficiary reference (max 18 characters)",
        "Remittance information",
    ] {
        let expected = ("INV-1".to_owned(), Vec::new());
        assert_eq!(parse_columns(name, "INV-1").unwrap(), expected, "{name}");
    }
}

#[test]
fn every_other_column_is_named_as_ignored() {
    for name in [
        "Internal reference",
        "Reference (internal)",
        "Reference date",
        "Refund",
        "Note",
    ] {
        let expected = (String::new(), vec![format!("{name:?}")]);
        assert_eq!(parse_columns(name, "x").unwrap(), expected);
    }
    let (reference, ignored) =
        parse_columns("Payment reference,currency,,,memo,Name", "a,EUR,,b,c,").unwrap();
    assert_eq!(reference, "c");
    assert_eq!(
        ignored,
        ["\"Payment reference\"", "column 6 (no name)", "\"Name\""]
    );
}

#[test]
fn two_columns_that_plainly_hold_the_reference_are_refused() {
    let error = parse_columns("Payment reference,Invoice ref", "a,b").unwrap_err();
    let expected = "\"Payment reference\" and \"Invoice ref\" mean the same";
    assert!(error.to_string().contains(expected), "{error}");
}
