# Twenty validators at saturation

## Questions

One machine has neither real links nor a validator with four cores of its own, so it cannot answer these:

1. Which functions take a saturated validator's cycles, the kernel's network path included?
2. What do the flat engine and the smaller batches gain there, and do cores or links bind afterwards?
3. Do rotating leaders and cumulative votes meet the targets for five sites over real TCP?

Twenty validators suffice, for [the same reason as before](twenty-validators-on-five-sites.md).
