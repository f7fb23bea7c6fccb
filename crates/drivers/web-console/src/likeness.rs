//! How well a topic's name answers what somebody has typed, who may not recall its case, its separators or its spelling.

/// What was typed.
pub struct Search {
    words: Vec<String>,
    /// Its last part, as it was typed.
    local: String,
}

impl Search {
    pub fn new(typed: &str) -> Self {
        let path = typed.trim().rsplit("://").next().unwrap_or_default();
        let lower = path.to_lowercase();
        Self {
            words: words(&lower).map(String::from).collect(),
            local: path.rsplit('/').next().unwrap_or_default().into(),
        }
    }

    /// Zero for the very name, and more for a poorer likeness. `None` if some word has nothing like it in the `path`.
    pub fn distance(&self, path: &str) -> Option<u32> {
        let lower = path.to_lowercase();
        let (namespace, local) = lower.rsplit_once('/').unwrap_or_default();
        let mut sum = u32::from(path.rsplit('/').next() != Some(&self.local));
        for typed in &self.words {
            let within = |part| distance(typed, part);
            // All the topics of a namespace have its words, so those say less.
            sum += within(local).into_iter().chain(within(namespace).map(|it| it + sum.min(1))).min()?;
        }
        Some(sum)
    }
}

fn distance(typed: &str, text: &str) -> Option<u32> {
    let is_number = typed.starts_with(char::is_numeric);
    // A number with one wrong digit is another's, and so is a short word with one wrong letter.
    let typos_max = if is_number { 0 } else { (typed.chars().count() / 4).min(2) };
    let of_word = |word: &str| match word {
        _ if word == typed
            || (is_number && word.trim_start_matches('0') == typed.trim_start_matches('0')) =>
        {
            Some(0)
        }
        _ if word.starts_with(typed) => Some(2),
        _ if word.contains(typed) => Some(4),
        _ if typos_max > 0 && word.len().abs_diff(typed.len()) <= typos_max => {
            Some(strsim::osa_distance(word, typed))
                .filter(|&typos| typos <= typos_max)
                .map(|it| 5 + it as u32)
        }
        _ => None,
    };
    let across_words = || (!is_number && words(text).collect::<String>().contains(typed)).then_some(3);
    words(text).filter_map(of_word).min().or_else(across_words)
}

/// Runs of letters, and runs of digits.
fn words(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        text = text.trim_start_matches(|letter: char| !letter.is_alphanumeric());
        let is_number = text.chars().next()?.is_numeric();
        let end = text.find(|letter: char| !letter.is_alphanumeric() || letter.is_numeric() != is_number);
        let word;
        (word, text) = text.split_at(end.unwrap_or(text.len()));
        Some(word)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATHS: [&str; 7] = [
        "harbor/depots/warehouse-117",
        "harbor/depots/warehouse-170",
        "harbor/depots/warehouse-17",
        "harbor/depots/warehouse-18",
        "harbor/fleet/truck-0017",
        "harbor/fleet/cold-store",
        "harbor/fleet/Zürich",
    ];

    fn best(typed: &str) -> Option<&'static str> {
        let search = Search::new(typed);
        PATHS.into_iter().filter_map(|path| Some((search.distance(path)?, path))).min().map(|(_, path)| path)
    }

    #[test]
    fn a_name_is_found_however_it_is_typed() {
        for typed in ["warehouse-17", " Warehouse_17 ", "warehouse17", "17 ware", "wraehouse 17", "depot 17"]
        {
            assert_eq!(best(typed), Some(PATHS[2]), "{typed}");
        }
        assert_eq!(best("persistent://harbor/depots/warehouse-170"), Some(PATHS[1]));
        assert_eq!(
            ["truck 17", "coldstore", "ZÜRICH", "zurich"].map(best),
            [4, 5, 6, 6].map(|it| Some(PATHS[it]))
        );
        assert_eq!(["warehouse-19", "invoices", "fleet warehouse"].map(best), [None; 3]);
    }

    #[test]
    fn only_the_very_name_has_no_distance() {
        let distance = |typed| Search::new(typed).distance(PATHS[2]);
        assert_eq!(["warehouse-17", PATHS[2]].map(distance), [Some(0); 2]);
        assert!(distance("Warehouse 17") > Some(0) && distance("") > Some(0));
    }
}
