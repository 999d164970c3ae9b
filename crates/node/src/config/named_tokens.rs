//! The further tokens for the admin API. Each is a file `NAME.SCOPE.token` in the folder of credentials.

use std::{fs, io, path::Path};

use decant_admin::{AdminToken, Scope};
use decant_credentials::read_text;

/// It has no `Debug`, since it holds a secret.
#[derive(Clone, PartialEq)]
pub(crate) struct NamedToken {
    name: String,
    scope: Scope,
    text: String,
}

impl NamedToken {
    /// All that are sound, and what is wrong with one that isn't. `others` are the files of the tokens that
    /// `accepted` has already.
    pub(super) fn all_in(
        folder: &Path,
        others: &[Option<&Path>],
        mut accepted: Option<AdminToken>,
    ) -> io::Result<(Vec<Self>, Option<String>)> {
        let mut paths =
            fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        let (mut tokens, mut fault) = (Vec::new(), None);
        for path in paths.iter().filter(|it| !others.contains(&Some(it))) {
            let file = path.file_name().unwrap_or_default().to_string_lossy();
            let stem = file.strip_suffix(".token").filter(|it| !it.starts_with('.'));
            let Some((name, scope)) = stem.and_then(|it| it.rsplit_once('.')) else { continue };
            let mut read = || -> Result<_, Box<dyn std::error::Error>> {
                let token =
                    Self { name: name.into(), scope: scope.parse()?, text: read_text(path)? };
                accepted.iter_mut().try_for_each(|it| token.add_to(it))?;
                Ok(token)
            };
            match read() {
                Ok(token) => tokens.push(token),
                Err(why) => fault = Some(format!("{file} opens nothing: {why}")),
            }
        }
        Ok((tokens, fault))
    }

    pub(super) fn add_to(&self, accepted: &mut AdminToken) -> Result<(), decant_admin::Error> {
        accepted.accept(&self.name, self.scope, &self.text)
    }
}
