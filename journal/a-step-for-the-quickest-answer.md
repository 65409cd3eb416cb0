# A step for the quickest answer
