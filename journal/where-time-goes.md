# Where the time goes

**The question.** In the sale of 20,000, how far is a buyer's wait from what the hardware allows, and what do the machines do meanwhile?
One machine holds a tenth of that sale, and has no network between its roles, so only many can answer.
