# api-2: abandoned RESP writes undo later ones after a router's pause

**Open. Found by** a model testing the clients. It is the same bug as [wire-2](wire-2.md).
