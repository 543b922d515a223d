"""An independent check of the documented promises, through public interfaces only. See README.md."""
