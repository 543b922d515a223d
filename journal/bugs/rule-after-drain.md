# A chunk stayed outside its rule after an aborted drain

- **Found by** a model that read the code. A test with fake shards then showed it.
- **How it showed.** A drain left a rule no active shard, so a hot chunk of that rule could move anywhere. The drain was aborted, and that move committed afterwards. The chunk stayed outside its rule, and `status` said balanced.
- **Cause.** The search for such chunks runs when the topology or the rules change. It forgets a shard that owns none at that time.
- **Fix.** It runs again when a move commits that was then on its way to a shard outside its rule.
- **Test.** `HealingTest.chunkReturnsToItsRuleAfterAMoveThatOutlastedTheDrain`.
