//! The function that a request names.

use std::fmt::Display;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use model::{Account, Function, FunctionName, Qualifier, Version};
use serde::Deserialize;

use crate::Control;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{Path, Query};

/// One of the caller's functions, which may not exist. Extracted from the route's `{function}` and the
/// query's `Qualifier`.
pub struct Named {
    pub caller: Caller,
    pub name: String,
    pub qualifier: Option<Qualifier>,
}

impl Named {
    pub fn new(caller: Caller, text: &str) -> Result<Self> {
        let Some(named) = FunctionName::parse(text) else {
            let constraint = "be a function's name (1 to 64 letters, digits, '-' and '_') or its ARN";
            return Err(Error::malformed("functionName", constraint));
        };
        if named.tenant.is_some_and(|tenant| tenant != caller.id) {
            return Err(Error::forbidden(format!("Account {} may not access {text}", caller.id)));
        }
        named.check_region(caller.region())?;
        crate::access::check_function(named.name)?;
        Ok(Self { caller, name: named.name.to_owned(), qualifier: named.qualifier })
    }

    pub async fn read(&self) -> Result<Arc<Function>> {
        self.found_in(&*self.caller.account().await?)
    }

    /// As [`Self::read`], after the state of the versions that `choose` picks has been brought up to date.
    pub async fn read_refreshed(
        &self,
        choose: impl Fn(&Function) -> Result<Vec<&Arc<Version>>>,
    ) -> Result<Arc<Function>> {
        let account = self.caller.account().await?;
        let function = self.found_in(&account)?;
        self.found_in(&*super::state::refresh(&self.caller, &account, choose(&function)?).await?)
    }

    pub fn found_in(&self, account: &Account) -> Result<Arc<Function>> {
        account.functions.get(&self.name).cloned().ok_or_else(|| self.not_found())
    }

    /// See [`Caller::edit`].
    pub async fn edit<T>(&self, edit: impl Fn(&mut Function) -> Result<T>) -> Result<T> {
        self.caller.edit(|account| edit(self.function_in(account)?)).await
    }

    pub fn function_in<'a>(&self, account: &'a mut Account) -> Result<&'a mut Function> {
        account.functions.get_mut(&self.name).map(Arc::make_mut).ok_or_else(|| self.not_found())
    }

    /// For a weighted alias, its main version.
    pub fn version_in<'a>(&self, function: &'a Function) -> Result<&'a Arc<Version>> {
        let number = match self.qualifier.as_ref().unwrap_or(&Qualifier::LATEST) {
            Qualifier::Version(number) => Some(*number),
            Qualifier::Alias(name) => function.aliases.get(name).map(|alias| alias.version),
        };
        number.and_then(|number| function.version(number)).ok_or_else(|| self.not_found())
    }

    /// For calls that are about the function as a whole, or change `$LATEST`.
    pub fn unqualified(mut self) -> Result<Self> {
        match self.qualifier.take() {
            None | Some(Qualifier::LATEST) => Ok(self),
            Some(_) => Err(Error::invalid("This operation is not permitted on aliases and versions")),
        }
    }

    pub fn arn(&self) -> String {
        model::function_arn(self.caller.region(), self.caller.id, &self.name, self.qualifier.as_ref())
    }

    pub fn unqualified_arn(&self) -> String {
        model::unqualified_arn(self.caller.region(), self.caller.id, &self.name)
    }

    pub fn arn_of(&self, qualifier: impl Display) -> String {
        model::function_arn(self.caller.region(), self.caller.id, &self.name, Some(qualifier))
    }

    pub fn not_found(&self) -> Error {
        Error::not_found(format!("Function not found: {}", self.arn()))
    }
}

impl FromRequestParts<Arc<Control>> for Named {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, control: &Arc<Control>) -> Result<Self> {
        #[derive(Deserialize)]
        struct InPath {
            function: String,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct InQuery {
            qualifier: Option<String>,
        }
        let caller = Caller::from_request_parts(parts, control).await?;
        let Path(InPath { function }) = Path::from_request_parts(parts, control).await?;
        let Query(InQuery { qualifier }) = Query::from_request_parts(parts, control).await?;
        let mut named = Self::new(caller, &function)?;
        if let Some(text) = qualifier {
            let qualifier = Qualifier::parse(&text)
                .ok_or_else(|| Error::malformed("qualifier", "be $LATEST, a version or an alias"))?;
            if named.qualifier.replace(qualifier.clone()).is_some_and(|derived| derived != qualifier) {
                let message =
                    "The derived qualifier from the function name does not match the specified qualifier.";
                return Err(Error::invalid(message));
            }
        }
        Ok(named)
    }
}
